package io.trimfan.cli.bench;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.trimfan.bench.host.Host;
import io.trimfan.bench.host.HostSampler;
import io.trimfan.bench.report.Phase;
import io.trimfan.bench.report.TimeTables;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code trimfan bench wait}. */
@Command(name = "wait", description = "Wait until the nodes of all machines are ready, and print how long they took.")
final class WaitCommand implements Callable<Integer> {
    private static final int MAX_LISTED_PROBLEMS = 10;

    @Parameters(paramLabel = "HOSTS_FILE", description = "Each line is the HOST:PORT of a 'bench monitor', and a role.")
    private Path hostsFile;

    @Option(names = "--roles", paramLabel = "ROLE", split = ",", description = "Wait only for these. Default: all.")
    private List<String> roles = new ArrayList<>();

    @Option(names = "--timeout", paramLabel = "DURATION", description = "Default: 5m.")
    private Duration timeout = Duration.ofMinutes(5);

    @Spec
    private CommandSpec command;

    @Override
    public Integer call() throws IOException {
        List<Host> hosts = Host.readHosts(hostsFile);
        for (String role : roles) {
            if (hosts.stream().noneMatch(host -> host.role().equals(role))) {
                throw invalidArgument("%s has no host with the role '%s'", hostsFile, role);
            }
        }
        try (HostSampler sampler = new HostSampler(hosts.stream()
                .filter(host -> roles.isEmpty() || roles.contains(host.role()))
                .toList())) {
            HostSampler.Readiness readiness = sampler.waitUntilReady(timeout);
            PrintWriter output = command.commandLine().getOut();
            output.print(TimeTables.createPhaseTable(Phase.listStartupPhases(readiness.hosts()))
                    .formatText());
            output.printf(
                    "%d of %d hosts are ready.%n",
                    readiness.hosts().size() - readiness.problems().size(),
                    readiness.hosts().size());
            output.flush();
            readiness.problems().stream()
                    .limit(MAX_LISTED_PROBLEMS)
                    .forEach(problem -> command.commandLine().getErr().println("error: " + problem));
            return readiness.problems().isEmpty() ? 0 : 1;
        }
    }
}
