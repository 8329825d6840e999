package io.trimfan.bench.run;

import static io.trimfan.core.TrimfanException.invalidArgument;

import io.trimfan.bench.history.History;
import io.trimfan.bench.workload.Workload;
import io.trimfan.core.Json;
import io.trimfan.launcher.ClusterFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A cluster that the user runs. A state file carries its {@link History} from one benchmark command to the next. */
public final class PreparedCluster implements AutoCloseable {
    private static final int FORMAT_VERSION = 1;

    private record State(int formatVersion, Workload workload, History history) {
        State {
            if (formatVersion != FORMAT_VERSION) {
                throw invalidArgument("format_version=%d, expected %d", formatVersion, FORMAT_VERSION);
            }
        }
    }

    private final Workload workload;
    private final Path stateFile;
    private final Coordinator coordinator;

    private PreparedCluster(ClusterFile cluster, Workload workload, Path stateFile, History history) {
        this.workload = workload;
        this.stateFile = stateFile;
        coordinator = new Coordinator(workload, cluster, history, null);
    }

    public static void prepareCluster(ClusterFile cluster, Workload workload, Path stateFile, boolean waitsForLeaves) {
        try (PreparedCluster prepared = new PreparedCluster(cluster, workload, stateFile, History.EMPTY)) {
            prepared.coordinator.prepareCluster(waitsForLeaves);
        }
    }

    /** {@code workload} may differ from the prepared one in its traffic and events. */
    public static PreparedCluster open(ClusterFile cluster, Workload workload, Path stateFile) throws IOException {
        State state = Json.parse(Files.readAllBytes(stateFile), State.class, stateFile.toString());
        if (!state.workload().equalsExceptSchedule(workload)) {
            throw invalidArgument(
                    "workload '%s' differs in more than traffic and events from the one that %s was prepared for",
                    workload.name(), stateFile);
        }
        if (state.history().steps().isEmpty()) {
            throw invalidArgument(
                    "%s belongs to a run that did not end normally; run 'bench prepare' again", stateFile);
        }
        PreparedCluster prepared = new PreparedCluster(cluster, workload, stateFile, state.history());
        // If this process is killed during a trial, the old history would lack its writes, and right answers would look
        // wrong.
        prepared.coordinator.setHistoryListener(prepared::writeState);
        return prepared;
    }

    public Coordinator getCoordinator() {
        return coordinator;
    }

    /** Saves the history. */
    @Override
    public void close() {
        try (coordinator) {
            writeState(coordinator.getHistory());
        }
    }

    private void writeState(History history) {
        try {
            Files.write(stateFile, Json.toBytes(new State(FORMAT_VERSION, workload, history)));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
