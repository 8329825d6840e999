package io.trimfan.systemtest.storecheck;

import com.fasterxml.jackson.databind.JsonNode;
import io.trimfan.systemtest.blackbox.Commands;
import io.trimfan.systemtest.blackbox.JsonText;
import java.nio.file.Path;
import java.util.List;

/**
 * What a client and an operator need to reach a cluster.
 *
 * @param outputDirectory receives the files that the check writes
 * @param credentials the content of a credentials file with every token
 * @param rootAddresses the addresses of {@link #ROOTS}
 */
record ClusterAccess(
        Path executable, Path clusterFile, Path outputDirectory, JsonNode credentials, List<String> rootAddresses) {
    /** Takes no part in the workload, so its cache cannot hide what the store has lost. */
    static final String AUDIT_ROOT = "r2";

    static final List<String> ROOTS = List.of("r0", "r1", AUDIT_ROOT);

    ClusterAccess withExecutable(Path newExecutable) {
        return new ClusterAccess(newExecutable, clusterFile, outputDirectory, credentials, rootAddresses);
    }

    String getRootAddress(String root) {
        return rootAddresses.get(ROOTS.indexOf(root));
    }

    String getToken(String role) {
        return credentials.required("tokens").required(role).asText();
    }

    ProcessBuilder createCommand(String command, Path... files) {
        return Commands.createTrimfanCommand(executable, clusterFile, command, files);
    }

    void runCommand(String command, Path... files) {
        Commands.runProcess(createCommand(command, files));
    }

    void deployModel(String name, Object model, String partition) {
        runCommand("partition add " + partition);
        runCommand("model publish %s --version 1".formatted(name), writeJsonFile(name + ".json", model));
        // An external store may hold other rows, which lack the check's groups and which it never scores.
        runCommand("model deploy %s --version 1 --partitions %s --force".formatted(name, partition));
    }

    Path writeJsonFile(String name, Object content) {
        return JsonText.writeFile(outputDirectory.resolve(name), content);
    }
}
