package io.trimfan.cli.credentials;

import com.google.common.base.Joiner;
import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.node.Credentials;
import io.trimfan.node.Role;
import io.trimfan.node.TlsFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code trimfan credentials generate}. */
@Command(name = "generate", description = "Write new random tokens, in one private file for each kind of holder.")
final class GenerateCommand implements Callable<Integer> {
    private record CredentialsFile(String file, String holder, List<Role> roles) {}

    static final class TlsOptions {
        @Option(
                names = "--certificate",
                required = true,
                paramLabel = "PEM",
                description = "A node's certificate chain.")
        private Path certificate;

        @Option(
                names = "--private-key",
                required = true,
                paramLabel = "PEM",
                description = "Its unencrypted PKCS #8 key.")
        private Path privateKey;

        @Option(
                names = "--ca-certificate",
                required = true,
                paramLabel = "PEM",
                description = "The authorities to trust.")
        private Path caCertificate;
    }

    @Option(names = "--directory", required = true, description = "Where to write the files. None is overwritten.")
    private Path directory;

    @ArgGroup(exclusive = false, heading = "To turn TLS on, give the paths that these files have on the nodes:%n")
    private @Nullable TlsOptions tls;

    @Mixin
    private OutputOption output;

    @Override
    public Integer call() throws IOException {
        List<CredentialsFile> files = List.of(
                describeFile("admin.json", "operators, registry members, store nodes", Role.values()),
                describeFile("root.json", "roots", Role.SCORE, Role.WRITE, Role.NODE),
                describeFile("leaf.json", "leaves and publishers", Role.NODE),
                describeFile("score.json", "scoring clients", Role.SCORE),
                describeFile("write.json", "feature pipelines", Role.WRITE));
        // A partial set would mix new tokens with old ones.
        for (CredentialsFile file : files) {
            if (Files.exists(Path.of(file.file()))) {
                throw new TrimfanException(
                        Code.FAILED_PRECONDITION, "%s already exists; nothing was written", file.file());
            }
        }
        Files.createDirectories(directory);
        Credentials credentials = Credentials.generate(
                tls == null ? null : new TlsFiles(tls.certificate, tls.privateKey, tls.caCertificate));
        files.forEach(file ->
                credentials.selectRoles(file.roles().toArray(Role[]::new)).save(Path.of(file.file())));
        output.printResult(
                Map.of("files", files),
                () -> output.printTable(
                        List.of("FILE", "FOR", "ROLES"),
                        files.stream()
                                .map(file -> List.of(
                                        file.file(),
                                        file.holder(),
                                        Joiner.on(", ").join(file.roles())))
                                .toList()));
        return 0;
    }

    private CredentialsFile describeFile(String name, String holder, Role... roles) {
        return new CredentialsFile(directory.resolve(name).toString(), holder, List.of(roles));
    }
}
