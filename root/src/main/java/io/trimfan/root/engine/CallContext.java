package io.trimfan.root.engine;

import io.trimfan.transport.Scheduler;

/** What the partition calls and attempts of one fan-out share. */
record CallContext(
        EngineContext engine,
        Scheduler scheduler,
        FanOutInput input,
        HeldRows heldRows,
        PayloadFactory payloads,
        FrameSender frames) {
    long getNanoTime() {
        return scheduler.getNanoTime();
    }
}
