package io.trimfan.bench.fault;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiPredicate;

/** The network faults in effect. Faults may overlap; the longest delay applies. Thread-safe. */
final class LinkDelays {
    private record Rule(BiPredicate<String, String> senderAndReceiver, long delayNanos) {}

    private final List<Rule> rules = new CopyOnWriteArrayList<>();

    /** Delays traffic between matching node IDs, and returns the action that removes the delay. */
    Runnable addDelay(BiPredicate<String, String> senderAndReceiver, long delayNanos) {
        Rule rule = new Rule(senderAndReceiver, delayNanos);
        rules.add(rule);
        return () -> rules.remove(rule);
    }

    long getDelayNanos(String senderId, String receiverId) {
        long delayNanos = 0;
        for (Rule rule : rules) {
            if (rule.senderAndReceiver().test(senderId, receiverId)) {
                delayNanos = Math.max(delayNanos, rule.delayNanos());
            }
        }
        return delayNanos;
    }
}
