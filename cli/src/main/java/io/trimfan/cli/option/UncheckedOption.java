package io.trimfan.cli.option;

import picocli.CommandLine.Option;

/** The mixin of a command that duplicates a store. No later check can find that the duplicate lacks writes. */
public final class UncheckedOption {
    static final String NAME = "--allow-unchecked";

    @Option(
            names = NAME,
            description = "If the registry cannot be read, proceed without checking Valkey or Redis for lost writes.")
    private boolean isAllowed;

    public boolean isAllowed() {
        return isAllowed;
    }
}
