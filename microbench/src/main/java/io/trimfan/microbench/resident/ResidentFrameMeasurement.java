package io.trimfan.microbench.resident;

import static com.google.common.base.Preconditions.checkState;
import static io.trimfan.microbench.resident.SampleData.ROW_COUNT;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Doubles;
import io.trimfan.bench.generator.Dataset;
import io.trimfan.bench.generator.GeneratedFeature;
import io.trimfan.bench.generator.ModelGenerator;
import io.trimfan.bench.generator.ModelSpec;
import io.trimfan.bench.generator.RequestGenerator;
import io.trimfan.bench.generator.VersionDerivation;
import io.trimfan.bench.workload.Event;
import io.trimfan.bench.workload.ModelShape;
import io.trimfan.bench.workload.Workload;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.feature.Scope;
import io.trimfan.resident.table.RowTable;
import io.trimfan.resident.table.TableMemory;
import io.trimfan.resident.warmup.ResidentWarmUp;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A leaf's time from a received payload to its scores, with all of a workload's candidates resident, and the time to load them.
 * The cases are: the workload's popularity; uniform popularity; 60 inline rows; a canary that adds 30 features in a second table
 * and removes 10; tiles instead of word columns; and plain frames. Figures are medians per model, and their mean over the workload's partitions.
 *
 * <p>Arguments: a workload file, and optionally the indexes of the models to measure. The system properties {@code cases}
 * and {@code rounds} narrow or lengthen a run for a profiler, and {@code rows} is the size of a frame.
 */
public final class ResidentFrameMeasurement {
    private static final int FRAME_COUNT = 3_000;

    /** The cases take turns, so that they share the machine's changes of speed. */
    private static final int TURN_FRAME_COUNT = 250;

    /** The first round of frames is not recorded. */
    private static final int ROUND_COUNT = Integer.getInteger("rounds", 4);

    private static final List<String> CASES =
            List.of(System.getProperty("cases", "popular,uniform,inline,canary,tiles,plain")
                    .split(",", -1));

    private static final List<String> COLUMNS =
            Stream.concat(CASES.stream(), Stream.of("load s", "B/row")).toList();

    private final Workload workload;
    private final SampleData data;
    private final ModelGenerator models;
    private final TableMemory memory = new TableMemory(Long.MAX_VALUE);
    private final int[][] popularFrames = new int[FRAME_COUNT][];
    private final int[][] uniformFrames = new int[FRAME_COUNT][];

    private ResidentFrameMeasurement(Workload workload) {
        this.workload = workload;
        Dataset dataset = new Dataset(workload);
        data = new SampleData(dataset);
        models = new ModelGenerator(dataset);
        RequestGenerator requests = new RequestGenerator(workload, 0);
        SplittableRandom random = new SplittableRandom(1);
        Arrays.setAll(
                popularFrames,
                _ -> Arrays.stream(requests.drawCandidates(ROW_COUNT, 0, random))
                        .mapToInt(Math::toIntExact)
                        .toArray());
        Arrays.setAll(
                uniformFrames,
                _ -> random.ints(ROW_COUNT, 0, workload.candidateCount()).toArray());
    }

    public static void main(String[] args) {
        Workload workload = Workload.read(Path.of(args[0]));
        int modelCount = workload.models().size();
        int[] modelIndexes = args.length > 1
                ? Arrays.stream(args, 1, args.length)
                        .mapToInt(Integer::parseInt)
                        .toArray()
                : IntStream.range(0, modelCount).toArray();
        checkState(ResidentWarmUp.compileDecoder(), "the decoder still allocates");
        ResidentFrameMeasurement measurement = new ResidentFrameMeasurement(workload);
        System.out.printf("%-16s", "us per frame");
        COLUMNS.forEach(column -> System.out.printf("%9s", column));
        System.out.println();
        double[] sums = new double[COLUMNS.size()];
        int partitionCount = 0;
        for (int modelIndex : modelIndexes) {
            double[] figures = measurement.measureModel(modelIndex);
            ModelShape shape = workload.models().get(modelIndex);
            printFigures("%d %s %.0f%%".formatted(modelIndex, shape.type(), shape.readFraction() * 100), figures, 1);
            int weight = Math.ceilDiv(workload.partitionCount() - modelIndex, modelCount);
            Arrays.setAll(sums, column -> sums[column] + weight * figures[column]);
            partitionCount += weight;
        }
        printFigures("mean", sums, partitionCount);
    }

    private double[] measureModel(int modelIndex) {
        ModelSpec stableSpec = models.getModel(modelIndex, ModelGenerator.INITIAL_VERSION);
        var _ = models.deriveVersion(new VersionDerivation(
                "2", ModelGenerator.INITIAL_VERSION, new Event.Canary(0, modelIndex, 1, 30, 10, false)));
        ModelSpec canarySpec = models.getModel(modelIndex, "2");
        List<GeneratedFeature> baseFeatures = selectCandidateFeatures(stableSpec);
        List<GeneratedFeature> addedFeatures = new ArrayList<>(selectCandidateFeatures(canarySpec));
        addedFeatures.removeAll(baseFeatures);
        try (RowTable base = createTable(baseFeatures);
                RowTable added = createTable(addedFeatures)) {
            long loadNanos = data.loadTable(base, baseFeatures);
            var _ = data.loadTable(added, addedFeatures);
            MeasuredVersion stable = new MeasuredVersion(stableSpec, data, List.of(base), memory, popularFrames[0]);
            MeasuredVersion canary =
                    new MeasuredVersion(canarySpec, data, List.of(base, added), memory, uniformFrames[0]);
            Map<String, IntToLongFunction> cases = Map.of(
                    "popular",
                    frame -> stable.timeResidentFrame(frame, popularFrames[frame], false),
                    "uniform",
                    frame -> stable.timeResidentFrame(frame, uniformFrames[frame], false),
                    "inline",
                    frame -> stable.timeResidentFrame(frame, popularFrames[frame], true),
                    "canary",
                    frame -> canary.timeResidentFrame(frame, popularFrames[frame], false),
                    "tiles",
                    frame -> stable.timeTiledFrame(frame, popularFrames[frame]),
                    "plain",
                    stable::timePlainFrame);
            double[] medians = measureCases(CASES.stream()
                    .map(name -> requireNonNull(cases.get(name), name))
                    .toList());
            return Doubles.concat(
                    medians, new double[] {loadNanos / 1e9, (double) base.getByteSize() / workload.candidateCount()});
        }
    }

    private static double[] measureCases(List<IntToLongFunction> cases) {
        long[][] nanos = new long[cases.size()][ROUND_COUNT * FRAME_COUNT];
        int frame = 0;
        for (int firstSample = 0; firstSample < ROUND_COUNT * FRAME_COUNT; firstSample += TURN_FRAME_COUNT) {
            for (int index = 0; index < cases.size(); index++) {
                for (int sample = firstSample; sample < firstSample + TURN_FRAME_COUNT; sample++) {
                    nanos[index][sample] = cases.get(index).applyAsLong(frame++ % FRAME_COUNT);
                }
            }
        }
        return Arrays.stream(nanos)
                .map(samples ->
                        Arrays.stream(samples).skip(FRAME_COUNT).sorted().toArray())
                .mapToDouble(sorted -> sorted[sorted.length / 2] / 1e3)
                .toArray();
    }

    private RowTable createTable(List<GeneratedFeature> features) {
        return new RowTable(
                Signature.of(
                        features.stream().map(GeneratedFeature::getDefinition).toList()),
                memory);
    }

    private static List<GeneratedFeature> selectCandidateFeatures(ModelSpec spec) {
        return spec.getFeatures().stream()
                .filter(feature -> feature.getDefinition().scope() == Scope.CANDIDATE)
                .toList();
    }

    private static void printFigures(String label, double[] figures, int divisor) {
        System.out.printf("%-16s", label);
        Arrays.stream(figures).forEach(figure -> System.out.printf("%9.1f", figure / divisor));
        System.out.println();
    }
}
