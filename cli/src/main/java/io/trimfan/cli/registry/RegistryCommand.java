package io.trimfan.cli.registry;

import io.trimfan.cli.option.ZoneOption;
import io.trimfan.node.Credentials;
import io.trimfan.node.OldGenerationCollector;
import io.trimfan.registryserver.MemberAddress;
import io.trimfan.registryserver.RegistryOptions;
import io.trimfan.registryserver.RegistryServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code trimfan registry}. It needs no drain: a change is on disk before it is acknowledged. */
@Command(name = "registry", description = "Run one registry member in the foreground.")
public final class RegistryCommand implements Callable<Integer> {
    @Option(
            names = "--id",
            required = true,
            paramLabel = "N",
            description = "This member's 1-based index in --members.")
    private int id;

    @Option(
            names = "--members",
            required = true,
            split = ",",
            paramLabel = "MEMBER",
            description = "HOST:QUORUM_PORT:ELECTION_PORT:ADMIN_PORT of every member, in the same order on each.")
    private List<String> members;

    @Option(
            names = "--data-directory",
            required = true,
            paramLabel = "DIRECTORY",
            description = "Where this member keeps its data.")
    private Path dataDirectory;

    @Option(
            names = "--port",
            required = true,
            paramLabel = "PORT",
            description = "The port for roots, leaves and commands.")
    private int port;

    @Option(names = "--host", paramLabel = "HOST", description = "The address to listen on. Default: 127.0.0.1.")
    private String host = "127.0.0.1";

    @Option(
            names = "--credentials",
            paramLabel = "FILE",
            description = "Credentials with the admin and node tokens. Required beyond loopback.")
    private @Nullable Path credentialsFile;

    @Mixin
    private ZoneOption zone;

    @Override
    public Integer call() throws IOException {
        List<MemberAddress> addresses =
                members.stream().map(MemberAddress::parse).toList();
        OldGenerationCollector.startThread(System::gc);
        RegistryServer.start(new RegistryOptions(
                        id, zone.findZone(), dataDirectory, host, port, addresses, Credentials.load(credentialsFile)))
                .awaitTermination();
        return 0;
    }
}
