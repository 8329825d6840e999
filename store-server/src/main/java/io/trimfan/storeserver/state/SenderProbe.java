package io.trimfan.storeserver.state;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Asks the process that sent a batch whether it is still running. */
@FunctionalInterface
public interface SenderProbe {
    /** Never blocks. Completes once the process has answered a message that this call sent, or fails within {@code timeout}. */
    CompletableFuture<?> probeSender(Duration timeout);
}
