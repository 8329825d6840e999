package io.trimfan.root.engine;

import io.trimfan.transport.Scheduler;

/** What the partition calls and attempts of one fan-out share. */
record CallContext(
        EngineContext engine,
        Scheduler scheduler,
        FanOutInput input,
        PayloadFactory payloads,
        ValueLoader values,
        FrameSender frames) {
    CallContext withPayloads(PayloadFactory otherPayloads) {
        return new CallContext(engine, scheduler, input, otherPayloads, values.withPayloads(otherPayloads), frames);
    }

    long getNanoTime() {
        return scheduler.getNanoTime();
    }
}
