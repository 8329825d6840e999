package io.trimfan.launcher.store;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Where the other nodes and the clients reach one store node. An {@code adminPort} of 0 selects any free port. */
public record StoreMember(String host, int port, int busPort, int adminPort) {
    private static final int MAX_PORT = 65_535;
    private static final Pattern SYNTAX = Pattern.compile(
            "(?<host>[\\w.-]+|\\[[\\p{XDigit}:]+]):(?<port>\\d{1,5})(?::(?<bus>\\d{1,5}):(?<admin>\\d{1,5}))?");

    /** Parses {@code HOST:PORT[:BUS_PORT:ADMIN_PORT]}. The other ports default to the two after {@code PORT}. */
    public static StoreMember parse(String text) {
        Matcher parts = SYNTAX.matcher(text);
        if (parts.matches()) {
            int port = Integer.parseInt(parts.group("port"));
            boolean explicit = parts.group("bus") != null;
            StoreMember member = new StoreMember(
                    HostAndPort.fromString(parts.group("host")).getHost(),
                    port,
                    explicit ? Integer.parseInt(parts.group("bus")) : port + 1,
                    explicit ? Integer.parseInt(parts.group("admin")) : port + 2);
            if (port > 0
                    && member.busPort > 0
                    && IntStream.of(port, member.busPort, member.adminPort).allMatch(value -> value <= MAX_PORT)) {
                return member;
            }
        }
        throw invalidArgument("the store member '%s' is malformed, expected HOST:PORT[:BUS_PORT:ADMIN_PORT]", text);
    }

    HostAndPort getAddress() {
        return HostAndPort.fromParts(host, port);
    }

    boolean hasHostName() {
        return !InetAddresses.isInetAddress(host);
    }

    /** Returns nothing while the name does not resolve, as before its machine has started. */
    Optional<String> resolveIp() {
        try {
            return Optional.of(InetAddresses.toAddrString(InetAddress.getByName(host)));
        } catch (UnknownHostException _) {
            return Optional.empty();
        }
    }
}
