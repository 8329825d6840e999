package io.trimfan.model.network.vector;

import java.util.List;

/** A part of a compiled program. It is immutable, and all threads share it. */
interface Step {
    void run(Workspace workspace);

    /** Returns a step that runs {@code steps} in order. */
    static Step joinSteps(List<Step> steps) {
        Step[] array = steps.toArray(Step[]::new);
        return workspace -> {
            for (Step step : array) {
                step.run(workspace);
            }
        };
    }
}
