package io.trimfan.transport.netty;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Shares the system calls of one event loop's fan-out with sender threads. The loop waits for them before it handles
 * any event, so no socket can close meanwhile. It makes the calls that no sender has started, so busy senders cause no
 * delay. Only the event loop accesses it.
 */
final class SendBatch {
    private final SenderPool senders;
    private final SequencedMap<ZeroCopyLink, DirectWrite> pendingWrites = new LinkedHashMap<>();
    private boolean open;

    SendBatch(SenderPool senders) {
        this.senders = senders;
    }

    /** Runs {@code action}, and completes the writes that it submits. */
    void runBatch(Runnable action) {
        open = true;
        senders.onBatchOpened();
        try {
            action.run();
        } finally {
            open = false;
            // The senders take the oldest first.
            pendingWrites.reversed().values().forEach(DirectWrite::run);
            senders.onBatchClosed();
            while (!pendingWrites.isEmpty()) {
                pendingWrites.pollFirstEntry().getValue().complete();
            }
        }
    }

    /** {@code link} must have no pending write. Outside a batch, {@code write} completes at once. */
    void submitWrite(ZeroCopyLink link, DirectWrite write) {
        if (!open) {
            write.complete();
            return;
        }
        pendingWrites.put(link, write);
        if (pendingWrites.size() == 1) {
            // The first frame leaves sooner than a sender could wake.
            write.run();
        } else {
            senders.startWrite(write);
        }
    }

    void completeWrite(ZeroCopyLink link) {
        DirectWrite write = pendingWrites.remove(link);
        if (write != null) {
            write.complete();
        }
    }
}
