package io.trimfan.cli.store;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.net.HostAndPort;
import io.trimfan.cli.OutputOption;
import io.trimfan.store.valkey.StoreAdmin;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "move-store-slots",
        description =
                "Move hash slots to another shard of the feature store. Run it again to finish an interrupted move.")
public final class MoveSlotsCommand implements Runnable {
    private static final Pattern SLOT_RANGE = Pattern.compile("(\\d{1,9})-(\\d{1,9})");

    @Option(names = "--slots", required = true, paramLabel = "FIRST-LAST", description = "A range within 0-16383.")
    private String range;

    @Option(names = "--to", required = true, paramLabel = "HOST:PORT", description = "Any node of the target shard.")
    private HostAndPort target;

    @Mixin
    private StoreUriOption store;

    @Mixin
    private OutputOption output;

    @Override
    public void run() {
        Matcher bounds = SLOT_RANGE.matcher(range);
        if (!bounds.matches()) {
            throw invalidArgument("--slots is '%s', expected FIRST-LAST, such as 0-1364", range);
        }
        try (StoreAdmin admin = store.openAdmin()) {
            List<Integer> unmovedSlots =
                    admin
                            .moveSlots(Integer.parseInt(bounds.group(1)), Integer.parseInt(bounds.group(2)), target)
                            .stream()
                            .boxed()
                            .toList();
            output.printResult(
                    Map.of("unmoved_slots", unmovedSlots),
                    () -> output.printLine(
                            "The shard of %s has the slots %s%s.",
                            target,
                            range,
                            unmovedSlots.isEmpty()
                                    ? ""
                                    : ", except %s, which would move a shard's commit count".formatted(unmovedSlots)));
        }
    }
}
