package io.trimfan.systemtest.promises;

import com.fasterxml.jackson.databind.JsonNode;
import io.trimfan.systemtest.blackbox.Call;
import io.trimfan.systemtest.blackbox.Commands.CommandResult;
import java.nio.file.Path;
import java.util.List;

/** What the clients and the operator need of a cluster. */
interface Cluster {
    String REUSE_ROOT = "r0";
    String PLAIN_ROOT = "r1";

    /** Returns the roots that may be sent a write now. */
    List<String> listWritableRoots();

    Call sendPost(String root, String path, String body);

    default Call sendScore(String root, Request request, int deadlineMillis) {
        return sendPost(root, "/v1/score", request.toBody(deadlineMillis));
    }

    /** Runs {@code command}, whose words are separated by spaces, on {@code files}, and returns its JSON output. */
    JsonNode runCommand(String command, Path... files);

    CommandResult tryCommand(String command, Path... files);

    Path writeJsonFile(String name, Object content);
}
