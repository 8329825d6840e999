package io.trimfan.store.valkey;

import io.lettuce.core.StatefulRedisConnectionImpl;
import io.lettuce.core.TrackingArgs;
import io.lettuce.core.api.push.PushMessage;
import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.protocol.ProtocolVersion;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.core.change.MoveMark;
import io.trimfan.core.feature.Scope;
import io.trimfan.store.feed.FeedSource.Sink;
import io.trimfan.store.feed.FeedSource.Subscription;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * {@code CLIENT TRACKING BCAST}: the server pushes the key of every row that changes, whoever writes it and with
 * whichever command. It keeps no history, so the subscription ends with its connection.
 */
record TrackingSubscription(ValkeyConnection connection) implements Subscription {
    static CompletableFuture<Subscription> open(ValkeyConnection connection, Sink sink) {
        connection.getChannel().addListener(message -> {
            try {
                handleMessage(message, sink);
            } catch (RuntimeException e) {
                // Lettuce would only log it, and the next proof would cover the lost keys.
                sink.onReset();
                throw e;
            }
        });
        String[] prefixes =
                ValkeyKeys.SCOPES.stream().map(ValkeyKeys::getRowPrefix).toArray(String[]::new);
        return connection
                .getCommands()
                .clientTracking(TrackingArgs.Builder.enabled().bcast().prefixes(prefixes))
                .toCompletableFuture()
                .<Subscription>thenApply(_ -> {
                    checkProtocol(connection);
                    return new TrackingSubscription(connection);
                })
                .whenComplete((_, failure) -> {
                    if (failure != null) {
                        connection.close();
                    }
                });
    }

    /** Over RESP2 a server accepts the command, and then sends nothing. */
    private static void checkProtocol(ValkeyConnection connection) {
        if (!(connection.getChannel() instanceof StatefulRedisConnectionImpl<?, ?> channel)
                || channel.getConnectionState().getNegotiatedProtocolVersion() != ProtocolVersion.RESP3) {
            throw new TrimfanException(
                    Code.FAILED_PRECONDITION, "key tracking requires RESP3, but the server refused HELLO 3");
        }
    }

    private static void handleMessage(PushMessage message, Sink sink) {
        if (!message.getType().equals("invalidate")) {
            return;
        }
        // A flush, which also begins a replica's full resynchronization, has null in place of the keys.
        if (message.getContent(ByteArrayCodec.INSTANCE::decodeKey).getLast() instanceof List<?> keys) {
            for (Scope scope : ValkeyKeys.SCOPES) {
                long[] ids = ValkeyKeys.parseIds(keys.stream().map(byte[].class::cast), ValkeyKeys.getRowPrefix(scope))
                        .toArray();
                if (ids.length > 0) {
                    sink.onChanges(scope, ids);
                }
            }
        } else {
            sink.onReset();
        }
    }

    /**
     * Takes two round trips. A server sends the keys that it changed after the replies of the same iteration of its event
     * loop, so only the second reply is certain to follow every key that changed before the first. It fails once the store has moved.
     */
    @Override
    public CompletableFuture<String> synchronize() {
        return connection
                .getCommands()
                .ping()
                .thenCompose(_ -> connection.getCommands().mget(ValkeyKeys.MOVE_MARK))
                .thenApply(marks -> {
                    MoveMark.decode(marks.getFirst().getValueOrElse(null)).checkReads();
                    return connection.getRunId();
                })
                .toCompletableFuture();
    }

    @Override
    public boolean isOpen() {
        return connection.isOpen();
    }

    @Override
    public void close() {
        connection.close();
    }
}
