package io.trimfan.kafka;

import static java.util.Objects.requireNonNull;

import io.trimfan.cli.Main;

/** The {@code trimfan} command with {@code features consume}, for which bin/trimfan selects this jar. */
public final class KafkaMain {
    private KafkaMain() {}

    public static void main(String[] arguments) {
        Main.runCommand(
                arguments,
                /* isNode= */ true,
                trimfan ->
                        requireNonNull(trimfan.getSubcommands().get("features")).addSubcommand(new ConsumeCommand()));
    }
}
