package io.trimfan.core;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.invoke.MethodHandle;

/** The opposite of {@link BackgroundPriority}. It has no effect without {@code CAP_SYS_NICE} or a sufficient {@code RLIMIT_NICE}. */
public final class ForegroundPriority {
    /** Nine times the usual share of a busy core. */
    private static final int NICE_OFFSET = -10;

    private static final int SCHED_OTHER_RESET_ON_FORK = 0x40000000;
    private static final MethodHandle SET_SCHEDULER =
            NativeFunctions.linkFunction("sched_setscheduler", FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, ADDRESS));

    private ForegroundPriority() {}

    /** Threads that the current one starts inherit no negative nice value. */
    public static void applyToCurrentThread() {
        try (Arena arena = Arena.ofConfined()) {
            SET_SCHEDULER.invokeExact(
                    BackgroundPriority.CURRENT_THREAD, SCHED_OTHER_RESET_ON_FORK, arena.allocateFrom(JAVA_INT, 0));
        } catch (Throwable e) {
            throw new LinkageError("cannot call sched_setscheduler", e);
        }
        BackgroundPriority.setNiceOffset(BackgroundPriority.CURRENT_THREAD, NICE_OFFSET);
    }
}
