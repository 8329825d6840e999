package io.trimfan.cli.bench;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.net.HostAndPort;
import io.trimfan.bench.roofline.RooflineLeaf;
import io.trimfan.node.Credentials;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code trimfan bench roofline-leaf}. */
@Command(
        name = "roofline-leaf",
        description = "Answer 'bench roofline --leaves' or 'bench fan-out' from another machine, until stopped.")
final class RooflineLeafCommand implements Runnable {
    @Option(names = "--listen", required = true, paramLabel = "HOST:PORT", description = "The address to bind.")
    private HostAndPort address;

    @Option(names = "--credentials", paramLabel = "FILE", description = "With a node token. Required beyond loopback.")
    private @Nullable Path credentials;

    @Option(names = "--threads", paramLabel = "N", description = "Default: 1.")
    private int threadCount = 1;

    @Spec
    private CommandSpec command;

    @Override
    public void run() {
        if (threadCount < 1) {
            throw invalidArgument("--threads=%d, expected at least 1", threadCount);
        }
        RooflineLeaf.serveForever(
                address,
                Credentials.load(credentials),
                threadCount,
                port -> command.commandLine().getOut().printf("Listening on port %d.%n", port));
    }
}
