package io.trimfan.cli.bench;

import picocli.CommandLine.Option;

/** The mixin of a command that reports on a cluster that it did not start. */
final class UntrimmedOption {
    @Option(
            names = "--untrimmed",
            description = "The roots run with '--trimming off', so the limit on bytes does not apply.")
    private boolean untrimmed;

    boolean isTrimming() {
        return !untrimmed;
    }
}
