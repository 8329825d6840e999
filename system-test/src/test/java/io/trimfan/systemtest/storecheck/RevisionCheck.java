package io.trimfan.systemtest.storecheck;

import static io.trimfan.systemtest.storecheck.StoreHistory.ABSENT;
import static java.util.stream.Collectors.toSet;

import io.trimfan.systemtest.storecheck.StoreHistory.Change;
import io.trimfan.systemtest.storecheck.StoreHistory.Register;
import io.trimfan.systemtest.storecheck.StorePromise.Violation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Checks that a revision identifies one row: the one that its acknowledgement was for, in every response. */
final class RevisionCheck {
    private record Key(Register register, String revision) {}

    private RevisionCheck() {}

    static List<Violation> findViolations(StoreHistory history, List<Read> reads) {
        Map<Key, Integer> stamps = new HashMap<>();
        Map<Register, String> errors = new HashMap<>();
        for (Change change : history.changes()) {
            if (change.revision() != null
                    && stamps.put(new Key(change.register(), change.revision()), change.stamp()) != null) {
                errors.put(change.register(), "two writes were given revision " + change.revision());
            }
        }
        Set<Key> acknowledgedKeys = Set.copyOf(stamps.keySet());
        // Only a failed write creates a revision that no client was told of.
        Set<Register> registersWithFailedWrite = history.changes().stream()
                .filter(change -> change.stamp() != ABSENT && !change.call().isSuccessful())
                .map(Change::register)
                .collect(toSet());
        for (Read read : reads) {
            if (read.stamp() < ABSENT || (read.stamp() == ABSENT && read.revision() == null)) {
                continue;
            }
            int expectedStamp = stamps.computeIfAbsent(new Key(read.register(), read.revision()), _ -> read.stamp());
            boolean isKnown = read.revision() != null
                    && read.register().group().listGroupsOfScope().stream()
                            .map(group -> new Register(group, read.register().id()))
                            .anyMatch(register -> acknowledgedKeys.contains(new Key(register, read.revision()))
                                    || registersWithFailedWrite.contains(register));
            if (!isKnown || expectedStamp != read.stamp()) {
                errors.computeIfAbsent(
                        read.register(),
                        _ -> "at %s, %s used stamp %d under revision %s, which %s"
                                .formatted(
                                        StoreHistory.formatTime(read.getCall().startNanos()),
                                        read.getCall().root(),
                                        read.stamp(),
                                        read.revision(),
                                        isKnown ? "has stamp " + expectedStamp : "no write of the entity created"));
            }
        }
        List<Violation> violations = new ArrayList<>();
        errors.forEach(
                (register, error) -> violations.add(new Violation(StorePromise.EXACT_SCORES, register + ": " + error)));
        return violations;
    }
}
