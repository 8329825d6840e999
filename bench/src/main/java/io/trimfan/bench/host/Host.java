package io.trimfan.bench.host;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * One line of a hosts file: the address of a machine's {@link HostMonitor}, and the role under which the machine is
 * reported.
 */
public record Host(HostAndPort monitorAddress, String role) {
    public static final String DRIVER_ROLE = "driver";

    public static List<Host> readHosts(Path file) throws IOException {
        List<Host> hosts = new ArrayList<>();
        for (String line : Files.readAllLines(file)) {
            List<String> fields = Splitter.on(' ').omitEmptyStrings().splitToList(line);
            if (fields.size() != 2 || !fields.getFirst().matches(".+:\\d{1,5}")) {
                throw invalidArgument("%s has the line '%s', expected 'HOST:PORT ROLE'", file, line);
            }
            hosts.add(new Host(HostAndPort.fromString(fields.getFirst()), fields.getLast()));
        }
        return hosts;
    }

    public String getName() {
        return monitorAddress.getHost();
    }
}
