package io.trimfan.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.grpc.ClientCall;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.SynchronizationContext;
import io.trimfan.api.v1.ScoreRequest;
import io.trimfan.client.RetryPolicy.CallClass;
import io.trimfan.client.RetryPolicy.Reason;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The attempts of one call. A further attempt starts when the others are slow, or when one fails in a way that another
 * root may not. The first response that is not degraded wins, and the other attempts are cancelled.
 */
final class HedgedCall<Q, R> {
    private static final Set<Status.Code> RETRYABLE_CODES =
            Sets.immutableEnumSet(Status.Code.UNAVAILABLE, Status.Code.RESOURCE_EXHAUSTED, Status.Code.INTERNAL);
    // A degraded response is returned this share of the deadline early, if nothing better has arrived.
    private static final int FALLBACK_MARGIN_DIVISOR = 16;

    // An unanswered attempt is first checked once it is unusually slow, but not before a third of the deadline, and
    // then every twelfth of it.
    private static final int FIRST_CHECK_DIVISOR = 3;
    private static final int CHECK_INTERVAL_DIVISOR = 12;
    // A connection that has delivered nothing for this share of the deadline gets a health check.
    private static final int SILENCE_DIVISOR = 4;

    private final class Attempt {
        final RootConnection connection;
        final long startNanos = System.nanoTime();
        // Null once the attempt has ended.
        @Nullable
        ClientCall<Q, R> openCall;

        Attempt(RootConnection connection) {
            this.connection = connection;
        }
    }

    private final Call<Q, R> call;
    private final Metadata headers;
    private final RootPool pool;
    private final RetryPolicy policy;
    private final ScheduledExecutorService scheduler;
    private final Context context = Context.current();
    private final long startNanos = System.nanoTime();
    private final long deadlineNanos;
    private final Deadline timeout;
    private final int requestBytes;
    private final CallClass callClass;
    private final long slowAgeNanos;
    private final CompletableFuture<Reply<R>> result = new CompletableFuture<>();
    private final SynchronizationContext serializer = new SynchronizationContext((_, failure) ->
            result.completeExceptionally(Status.fromThrowable(failure).asRuntimeException()));

    // Accessed only in serializer.
    private final List<Attempt> attempts = new ArrayList<>();
    private final Map<Root, R> degradedResponses = new HashMap<>();
    private @Nullable Reply<R> fallback;
    private boolean denied;
    private SynchronizationContext.@Nullable ScheduledHandle timer;

    HedgedCall(
            Call<Q, R> call, Metadata headers, RootPool pool, RetryPolicy policy, ScheduledExecutorService scheduler) {
        this.call = call;
        this.headers = headers;
        this.pool = pool;
        this.policy = policy;
        this.scheduler = scheduler;
        timeout = Deadline.after(call.timeout().toNanos(), NANOSECONDS);
        requestBytes = measureRequest(call);
        Set<String> targetNames = call.request() instanceof ScoreRequest request
                ? ImmutableSet.copyOf(Iterables.concat(request.getModelsList(), request.getPartitionsList()))
                : Set.of();
        Deadline inherited = context.getDeadline();
        deadlineNanos = Math.clamp(
                inherited == null ? Long.MAX_VALUE : inherited.timeRemaining(NANOSECONDS),
                0,
                call.deadline().toNanos());
        callClass = CallClass.of(targetNames, deadlineNanos, requestBytes);
        slowAgeNanos = policy.drawSlowAgeNanos(callClass, deadlineNanos, ThreadLocalRandom.current());
    }

    /** A protobuf message reports its size without being serialized. */
    private static <Q> int measureRequest(Call<Q, ?> call) {
        try (InputStream stream = call.method().streamRequest(call.request())) {
            return Math.max(1, stream.available());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    CompletableFuture<Reply<R>> start() {
        policy.recordRequest(requestBytes);
        var _ = result.whenComplete((_, _) -> serializer.execute(this::cancelAttempts));
        serializer.execute(() -> {
            RootConnection connection = pool.selectConnection(List.of(), true);
            if (connection == null) {
                finishCall(Status.UNAVAILABLE.withDescription("no root is known, or the client is closed"));
            } else {
                startAttempt(connection);
            }
        });
        return result;
    }

    private void startAttempt(RootConnection connection) {
        Attempt attempt = new Attempt(connection);
        attempts.add(attempt);
        context.run(() -> attempt.openCall = connection.startCall(
                call, headers, timeout, outcome -> serializer.execute(() -> finishAttempt(attempt, outcome))));
        if (fallback == null) {
            setTimer(
                    Math.clamp(slowAgeNanos, deadlineNanos / FIRST_CHECK_DIVISOR, getLastAttemptNanos()),
                    () -> checkAttempt(attempt, false));
        }
    }

    /**
     * Hedges {@code attempt} if it is unusually slow. It counts as stalled if its connection has not answered a health
     * check since the previous check. That alone is no reason for a hedge, because a busy link delays health checks too.
     */
    private void checkAttempt(Attempt attempt, boolean wasEjected) {
        if (attempt.openCall == null) {
            return;
        }
        long now = System.nanoTime();
        long ageNanos = now - attempt.startNanos;
        long silenceStartNanos = now - Math.min(ageNanos, deadlineNanos / SILENCE_DIVISOR);
        attempt.connection.ejectIfSilentSince(silenceStartNanos);
        boolean isEjected = !attempt.connection.isAvailable();
        if (isEjected && !wasEjected) {
            // If the root itself has stalled, none of its connections answers, so it gets no hedge to add to its load.
            attempt.connection.getRoot().getConnections().forEach(other -> other.ejectIfSilentSince(silenceStartNanos));
        }
        if (ageNanos >= slowAgeNanos) {
            Reason slowReason = policy.isSlowForSize(callClass, ageNanos) ? Reason.SLOW_FOR_SIZE : Reason.SLOW;
            tryAnotherAttempt(wasEjected && attempt.connection.isProbeOverdue() ? Reason.STALLED : slowReason);
        }
        if (attempt == attempts.getLast() && hasTimeForAttempt()) {
            setTimer(deadlineNanos / CHECK_INTERVAL_DIVISOR, () -> checkAttempt(attempt, isEjected));
        }
    }

    private boolean hasTimeForAttempt() {
        return getElapsedNanos() < getLastAttemptNanos();
    }

    /** A root needs some of the deadline to answer with anything. */
    private long getLastAttemptNanos() {
        return deadlineNanos - deadlineNanos / 4;
    }

    private void tryAnotherAttempt(Reason reason) {
        if (attempts.size() == RetryPolicy.MAX_ATTEMPT_COUNT
                || !hasTimeForAttempt()
                || (reason.isHedge() && !policy.isHedgeLikelyToEnd(callClass, deadlineNanos - getElapsedNanos()))) {
            return;
        }
        // Unless the connection is at fault, the same root would give the same answer, and no sooner.
        boolean acceptsAnyRoot = reason == Reason.STALLED || reason == Reason.UNAVAILABLE;
        RootConnection connection =
                pool.selectConnection(Lists.transform(attempts, attempt -> attempt.connection), acceptsAnyRoot);
        if (connection == null) {
            return;
        }
        if (policy.tryAcquireAttempt(reason, requestBytes)) {
            startAttempt(connection);
        } else if (!denied) {
            denied = true;
            policy.recordDenial();
        }
    }

    private void finishAttempt(Attempt attempt, RootConnection.Outcome<R> outcome) {
        attempt.openCall = null;
        if (result.isDone()) {
            return;
        }
        Root root = attempt.connection.getRoot();
        Status status = outcome.status();
        R response = outcome.response();
        if (status.isOk() && response != null) {
            Duration delay = Duration.ofNanos(attempt == attempts.getFirst() ? 0 : attempt.startNanos - startNanos);
            Reply<R> reply = new Reply<>(response, outcome.headers(), root.getAddress(), delay);
            if (!call.degradedTest().test(response)) {
                acceptReply(attempt, reply);
                return;
            }
            degradedResponses.put(root, response);
            if (fallback == null || call.qualityOrder().compare(response, fallback.response()) > 0) {
                fallback = reply;
            }
            long remainingNanos = deadlineNanos - deadlineNanos / FALLBACK_MARGIN_DIVISOR - getElapsedNanos();
            setTimer(remainingNanos, () -> finishCall(status));
        } else if (outcome.retryForbidden() || !RETRYABLE_CODES.contains(status.getCode())) {
            if (status.getCode() == Status.Code.DEADLINE_EXCEEDED && deadlineNanos > 0) {
                long now = System.nanoTime();
                root.recordLatency(now - attempt.startNanos, deadlineNanos, now);
            }
            finishCall(status);
            return;
        }
        Reason reason = switch (status.getCode()) {
            case RESOURCE_EXHAUSTED -> Reason.REFUSED;
            case UNAVAILABLE -> Reason.UNAVAILABLE;
            default -> Reason.BAD_ANSWER;
        };
        if (reason == Reason.BAD_ANSWER) {
            root.recordBadAnswer(System.nanoTime());
        }
        // The attempts that are older than the latest one have already been found slow.
        boolean wasLatest = attempt == attempts.getLast();
        if (wasLatest || listOpenAttempts().isEmpty()) {
            tryAnotherAttempt(reason);
        }
        if (listOpenAttempts().isEmpty()) {
            finishCall(status);
        }
    }

    private void acceptReply(Attempt winner, Reply<R> reply) {
        long now = System.nanoTime();
        Root root = winner.connection.getRoot();
        root.recordLatency(now - winner.startNanos, deadlineNanos, now);
        policy.recordLatency(callClass, now - winner.startNanos);
        degradedResponses.keySet().forEach(Root::addStrike);
        root.clearStrikes();
        for (Attempt loser : listOpenAttempts()) {
            if (loser.startNanos - winner.startNanos < 0) {
                loser.connection.getRoot().recordLatency(now - loser.startNanos, deadlineNanos, now);
            }
        }
        result.complete(reply);
    }

    private void finishCall(Status status) {
        if (fallback != null) {
            R best = fallback.response();
            degradedResponses.forEach((root, response) -> {
                if (call.qualityOrder().compare(response, best) < 0) {
                    root.addStrike();
                }
            });
            result.complete(fallback);
        } else {
            Status failure = status.isOk() ? Status.INTERNAL.withDescription("the root sent no message") : status;
            result.completeExceptionally(failure.asRuntimeException());
        }
    }

    private void cancelAttempts() {
        cancelTimer();
        for (Attempt attempt : listOpenAttempts()) {
            requireNonNull(attempt.openCall).cancel("the call has ended", null);
        }
    }

    private void setTimer(long delayNanos, Runnable task) {
        cancelTimer();
        timer = serializer.schedule(task, delayNanos, NANOSECONDS, scheduler);
    }

    private void cancelTimer() {
        if (timer != null) {
            timer.cancel();
        }
    }

    private List<Attempt> listOpenAttempts() {
        return attempts.stream().filter(attempt -> attempt.openCall != null).toList();
    }

    private long getElapsedNanos() {
        return System.nanoTime() - startNanos;
    }
}
