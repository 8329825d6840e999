package io.trimfan.cli.features;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import io.trimfan.cli.option.OutputOption;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.feature.Feature;
import io.trimfan.core.feature.Scope;
import io.trimfan.ingest.CatalogInferrer;
import io.trimfan.ingest.CatalogInferrer.Draft;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code trimfan catalog infer}. */
@Command(
        name = "infer",
        description = "Print a draft catalog for feature files. Review it: an applied feature can never change.")
public final class InferCommand implements Callable<Integer> {
    @Spec
    private CommandSpec command;

    @Mixin
    private FileOptions files;

    @Mixin
    private OutputOption output;

    @Option(
            names = "--scope",
            paramLabel = "SCOPE",
            description = "One of ${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
    private Scope scope = Scope.CANDIDATE;

    @Option(names = "--group", paramLabel = "GROUP", description = "The features' group. Default: ${DEFAULT-VALUE}.")
    private String group = Feature.DEFAULT_GROUP;

    @Override
    public Integer call() throws IOException {
        Draft draft = CatalogInferrer.inferFeatures(files.getPaths(), files.toReadOptions(), scope, group);
        draft.notes().forEach(note -> command.commandLine().getErr().println("note: " + note));
        if (draft.features().isEmpty()) {
            throw TrimfanException.invalidArgument("no column of %s can be a feature", files.getPaths());
        }
        // One feature per line, so that the draft is easy to edit.
        output.getWriter()
                .println(draft.features().stream()
                        .map(feature -> "  " + new String(Json.toBytes(feature), UTF_8))
                        .collect(joining(",\n", "{\"features\":[\n", "\n]}")));
        return ExitCode.OK;
    }
}
