package io.trimfan.leaf;

import com.fasterxml.jackson.core.StreamReadConstraints;
import io.trimfan.core.Json;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.deployment.ModelArtifact;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.ProcessBuilder.Redirect;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Loads a model in a child JVM, so that an {@link OutOfMemoryError} ends that process and not the leaf. */
final class TrialLoad {
    /** The status of {@code -XX:+ExitOnOutOfMemoryError}. */
    private static final int OUT_OF_MEMORY_STATUS = 3;

    /** A JVM may fail to start with less. */
    private static final long MIN_HEAP_BYTES = 32 << 20;

    /** The collector, the generation sizes and the object layout, which determine what fits in a heap. */
    private static final Pattern INHERITED_OPTION = Pattern.compile("-XX:[+-]Use(\\w+GC|Comp\\w+)|-Xmn.*");

    private TrialLoad() {}

    /** Returns whether the model and {@code scorerCount} scorers can be built in a heap of {@code heapBytes}. */
    static boolean fitsInHeap(ModelArtifact artifact, int scorerCount, long heapBytes) {
        if (heapBytes < MIN_HEAP_BYTES) {
            return false;
        }
        try {
            Process process = new ProcessBuilder(createCommand(scorerCount, heapBytes))
                    .redirectOutput(Redirect.DISCARD)
                    .redirectError(Redirect.INHERIT)
                    .start();
            writeArtifact(artifact, process);
            int status = process.onExit().join().exitValue();
            if (status != 0 && status != OUT_OF_MEMORY_STATUS) {
                throw new TrimfanException(Code.UNAVAILABLE, "the trial load exited with status %d", status);
            }
            return status == 0;
        } catch (IOException e) {
            throw new TrimfanException(Code.UNAVAILABLE, e, "cannot start the trial load: %s", e.getMessage());
        }
    }

    /** The child process. It reads the artifact from standard input. The argument is the scorer count. */
    public static void main(String[] arguments) throws IOException {
        Json.MAPPER
                .getFactory()
                .setStreamReadConstraints(StreamReadConstraints.builder()
                        .maxStringLength(Integer.MAX_VALUE)
                        .build());
        ModelArtifact artifact = Json.MAPPER.readValue(System.in, ModelArtifact.class);
        try {
            LoadedModel model = LoadedModel.importArtifact(artifact, null);
            var _ = Stream.generate(model::createScorer)
                    .limit(Integer.parseInt(arguments[0]))
                    .toList();
        } catch (TrimfanException _) {
            // The leaf's own import fails at the same point, and reports the error.
        } catch (OutOfMemoryError _) {
            // The JVM exits by itself only for the heap, not for the scorers' off-heap memory.
            System.exit(OUT_OF_MEMORY_STATUS);
        } finally {
            // The leaf holds the file throughout, too.
            Reference.reachabilityFence(artifact);
        }
    }

    private static List<String> createCommand(int scorerCount, long heapBytes) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .filter(INHERITED_OPTION.asMatchPredicate())
                .forEach(command::add);
        command.addAll(List.of(
                "-Xmx" + (heapBytes >> 20) + "m",
                "-XX:+ExitOnOutOfMemoryError",
                "--add-modules=jdk.incubator.vector",
                "--class-path=" + System.getProperty("java.class.path"),
                TrialLoad.class.getName(),
                Integer.toString(scorerCount)));
        return command;
    }

    private static void writeArtifact(ModelArtifact artifact, Process process) {
        try (OutputStream input = process.getOutputStream()) {
            Json.MAPPER.writeValue(input, artifact);
        } catch (IOException _) {
            // The process has exited, and its status gives the cause.
        }
    }
}
