package io.trimfan.core.deployment;

import static io.trimfan.core.TrimfanException.invalidArgument;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import java.time.Instant;

/**
 * Who asks for a change to a deployment, when and why. {@code reason} may be empty.
 *
 * @param startTime when the user issued the command
 * @param time when the change is applied, as the history records it
 */
public record ChangeRequest(String user, String reason, Instant startTime, Instant time) {
    public static final int MAX_TEXT_LENGTH = 1000;

    public ChangeRequest {
        // The history is printed to terminals, one change per line.
        user = CharMatcher.javaIsoControl().replaceFrom(user, ' ');
        reason = CharMatcher.javaIsoControl().replaceFrom(reason, ' ');
        if (Math.max(user.length(), reason.length()) > MAX_TEXT_LENGTH) {
            throw invalidArgument(
                    "user has %d characters and reason has %d, expected at most %d each",
                    user.length(), reason.length(), MAX_TEXT_LENGTH);
        }
    }

    /** Returns a request made now. */
    public static ChangeRequest of(String user, String reason) {
        Instant now = Instant.now();
        return new ChangeRequest(user, reason, now, now);
    }

    public ChangeRequest withTime(Instant newTime) {
        return new ChangeRequest(user, reason, startTime, newTime);
    }

    /** Shortens {@code newReason} to the limit. */
    public ChangeRequest withReason(String newReason) {
        return new ChangeRequest(user, Ascii.truncate(newReason, MAX_TEXT_LENGTH, "..."), startTime, time);
    }
}
