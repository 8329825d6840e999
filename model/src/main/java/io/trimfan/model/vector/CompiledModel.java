package io.trimfan.model.vector;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.trimfan.core.catalog.Signature;
import io.trimfan.core.column.WordBatch;
import io.trimfan.core.column.WordLayout;
import io.trimfan.model.LinearModel;
import io.trimfan.model.Model;
import io.trimfan.model.MultiClassEnsemble;
import io.trimfan.model.Network;
import io.trimfan.model.TreeEnsemble;
import io.trimfan.model.network.vector.CompiledProgram;
import io.trimfan.model.tree.Precision;
import java.lang.ref.Reference;
import java.util.EnumMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** A model in the form that the columnar scorers read. It is immutable, and all threads share it. */
public final class CompiledModel {
    /** The model compiled for one scorer class. */
    private record Variant(Supplier<BatchScorer> scorerFactory, BooleanSupplier warmUp, BooleanSupplier wordWarmUp) {
        Variant(Supplier<BatchScorer> scorerFactory, WarmUp warmUp) {
            this(scorerFactory, warmUp::runOnce, () -> true);
        }

        /** Returns a variant that passes each {@link WordBatch} of at least {@code minRowCount} rows to a word scorer. */
        Variant withWordScorer(Supplier<WordScorer> wordScorerFactory, int minRowCount, WarmUp newWordWarmUp) {
            Supplier<BatchScorer> factory = () -> {
                BatchScorer tileScorer = scorerFactory.get();
                WordScorer wordScorer = wordScorerFactory.get();
                return (batch, scores) -> {
                    if (batch instanceof WordBatch wordBatch && batch.getRowCount() >= minRowCount) {
                        wordScorer.scoreBatch(wordBatch, scores);
                    } else {
                        tileScorer.scoreBatch(batch, scores);
                    }
                };
            };
            return new Variant(factory, warmUp, newWordWarmUp::runOnce);
        }
    }

    private final Signature signature;
    private final int outputCount;

    /** Element {@code i} scores batches of at least {@code 2^i} rows, unless a later element does. */
    private final List<Variant> variants;

    private CompiledModel(Model model, List<Variant> variants) {
        this.signature = model.getSignature();
        this.outputCount = model.getOutputNames().size();
        this.variants = variants;
    }

    /** Compiles {@code model}. An ensemble uses the algorithm with the lowest estimated cost at each batch size. */
    public static CompiledModel compile(Model model) {
        return switch (model) {
            case LinearModel linear -> {
                LinearColumns columns = new LinearColumns(linear);
                Variant variant =
                        new Variant(() -> new LinearScorer(columns, linear.bias(), linear.link()), WarmUp.LINEAR);
                if (WordLayout.supportsSignature(model.getSignature())) {
                    variant = variant.withWordScorer(
                            () -> new WordLinearScorer(columns, linear.bias(), linear.link()), 1, WarmUp.WORD_LINEAR);
                }
                yield new CompiledModel(model, List.of(variant));
            }
            case TreeEnsemble ensemble -> {
                Map<TreeAlgorithm, Variant> compiled = new EnumMap<>(TreeAlgorithm.class);
                List<Variant> variants = TreeCosts.selectAlgorithms(ensemble).stream()
                        .map(algorithm -> compiled.computeIfAbsent(algorithm, _ -> compileTrees(ensemble, algorithm)))
                        .toList();
                yield new CompiledModel(model, variants);
            }
            case MultiClassEnsemble ensemble -> {
                List<CompiledModel> classes =
                        ensemble.classes().stream().map(CompiledModel::compile).toList();
                Variant variant = new Variant(
                        () -> new MultiClassScorer(classes, ensemble.usesSoftmax()),
                        () -> classes.stream().allMatch(CompiledModel::warmUp),
                        () -> classes.stream().allMatch(CompiledModel::warmUpWordKernels));
                yield new CompiledModel(model, List.of(variant));
            }
            case Network network -> {
                CompiledProgram program = new CompiledProgram(network.getProgram(), network.getSignature());
                yield new CompiledModel(
                        model, List.of(new Variant(() -> program.createScorer()::scoreBatch, WarmUp.NETWORK)));
            }
        };
    }

    /** Compiles {@code ensemble} for one algorithm at all batch sizes, to test or measure that algorithm. */
    public static CompiledModel compile(TreeEnsemble ensemble, TreeAlgorithm algorithm) {
        checkArgument(algorithm.supportsEnsemble(ensemble), "algorithm=%s does not support linear leaves", algorithm);
        return new CompiledModel(ensemble, List.of(compileTrees(ensemble, algorithm)));
    }

    /** Returns a scorer for one thread. It refuses a batch that is not indexed by this model's signature. */
    public BatchScorer createScorer() {
        IdentityHashMap<Variant, BatchScorer> created = new IdentityHashMap<>();
        BatchScorer[] scorers = variants.stream()
                .map(variant -> created.computeIfAbsent(
                        variant, _ -> variant.scorerFactory().get()))
                .toArray(BatchScorer[]::new);
        return (batch, scores) -> {
            int rowCount = batch.getRowCount();
            checkArgument(
                    batch.getSignature().equals(signature),
                    "batch has signature %s, expected %s",
                    batch.getSignature(),
                    signature);
            checkArgument(
                    scores.length >= outputCount * rowCount,
                    "scores has length=%s, expected at least %s",
                    scores.length,
                    outputCount * rowCount);
            if (rowCount > 0) {
                int floorLog2 = Integer.SIZE - 1 - Integer.numberOfLeadingZeros(rowCount);
                try {
                    scorers[Math.min(floorLog2, scorers.length - 1)].scoreBatch(batch, scores);
                } finally {
                    // Scorers hold only addresses, which do not keep the batch's memory allocated.
                    Reference.reachabilityFence(batch);
                }
            }
        };
    }

    /**
     * Blocks until the JIT has compiled the kernels that this model uses, or for a bounded time. It returns at once if
     * an earlier model of this JVM used the same kernels. Call it on a platform thread.
     *
     * @return false after a timeout or an interrupt; scores are then still correct, but slow until the JIT finishes
     */
    @CanIgnoreReturnValue
    public boolean warmUp() {
        return variants.reversed().stream().allMatch(variant -> variant.warmUp().getAsBoolean());
    }

    /** Equals {@link #warmUp} for the additional kernels that score a {@link WordBatch}. */
    @CanIgnoreReturnValue
    public boolean warmUpWordKernels() {
        return variants.stream().allMatch(variant -> variant.wordWarmUp().getAsBoolean());
    }

    private static Variant compileTrees(TreeEnsemble ensemble, TreeAlgorithm algorithm) {
        return switch (algorithm) {
            case SCAN -> {
                ScanTrees trees = new ScanTrees(ensemble);
                WarmUp warmUp = ensemble.precision() == Precision.FLOAT32 ? WarmUp.FLOAT32_SCAN : WarmUp.FLOAT64_SCAN;
                Variant variant = new Variant(() -> new ScanTreeScorer(ensemble, trees), warmUp);
                // Fewer rows than that reach only a small part of a tree.
                int minRowCount = trees.maxLeafCount / 2;
                if (!MaskTrees.replacesScan(ensemble, trees)) {
                    yield variant;
                }
                MaskTrees maskTrees = new MaskTrees(ensemble, trees);
                yield variant.withWordScorer(
                        () -> new WordTreeScorer(ensemble, maskTrees), minRowCount, WarmUp.WORD_TREES);
            }
            case MASK -> {
                MaskTrees trees = new MaskTrees(ensemble, new ScanTrees(ensemble));
                yield new Variant(() -> new WordTreeScorer(ensemble, trees)::scoreAnyBatch, WarmUp.MASK);
            }
            case INDEX -> {
                IndexTrees trees = new IndexTrees(ensemble);
                yield new Variant(() -> new IndexTreeScorer(ensemble, trees), WarmUp.INDEX);
            }
            case TRAVERSAL -> {
                TraversalTrees trees = new TraversalTrees(ensemble);
                yield new Variant(() -> new TraversalTreeScorer(ensemble, trees), WarmUp.TRAVERSAL);
            }
        };
    }
}
