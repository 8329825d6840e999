package io.trimfan.systemtest.promises;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The arguments of bin/check-promises. */
record Options(long seed, int requestRate, int deadlineMillis, List<String> clusterOptions) {
    static final String USAGE =
            "Usage: bin/check-promises [--seed 1] [--rate 100] [--deadline-ms 120] [-- CLUSTER_START_OPTION...]";

    /** Returns null unless every option is known and has a positive integer value. */
    static Options parse(List<String> arguments) {
        Map<String, Integer> values = new HashMap<>(Map.of("--seed", 1, "--rate", 100, "--deadline-ms", 120));
        int endIndex = arguments.contains("--") ? arguments.indexOf("--") : arguments.size();
        for (int index = 0; index < endIndex; index += 2) {
            if (!values.containsKey(arguments.get(index))
                    || index + 1 == endIndex
                    || !arguments.get(index + 1).matches("[1-9][0-9]{0,8}")) {
                return null;
            }
            values.put(arguments.get(index), Integer.valueOf(arguments.get(index + 1)));
        }
        return new Options(
                values.get("--seed"),
                values.get("--rate"),
                values.get("--deadline-ms"),
                arguments.stream().skip(endIndex + 1L).toList());
    }
}
