package io.trimfan.store.valkey;

import com.google.common.base.Splitter;
import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import io.lettuce.core.RedisCommandExecutionException;
import io.lettuce.core.codec.ByteArrayCodec;
import io.lettuce.core.output.StatusOutput;
import io.lettuce.core.protocol.AsyncCommand;
import io.lettuce.core.protocol.Command;
import io.lettuce.core.protocol.CommandType;
import io.trimfan.store.backend.StoreFutures;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * An error reply which proves that the server did not run the command, and that another attempt may succeed.
 *
 * @param target the server to ask instead, if the reply names one
 * @param asking whether the target is importing the slot, so that {@code ASKING} must precede the command
 */
record Rejection(@Nullable HostAndPort target, boolean asking) {
    private static final Set<String> TEMPORARY_CODES = Set.of("CLUSTERDOWN", "LOADING", "READONLY", "TRYAGAIN");

    /** Returns null for any other failure, after which the command's effect is unknown. */
    static @Nullable Rejection parse(Throwable failure, HostAndPort server) {
        if (!(Throwables.getRootCause(failure) instanceof RedisCommandExecutionException)) {
            return null;
        }
        List<String> words = Splitter.on(' ').splitToList(StoreFutures.describeCause(failure));
        String code = words.getFirst();
        if (!code.equals("MOVED") && !code.equals("ASK")) {
            return TEMPORARY_CODES.contains(code) ? new Rejection(null, false) : null;
        }
        // CODE SLOT HOST:PORT, where an empty host is the server's own and an IPv6 address has no brackets.
        String endpoint = words.getLast();
        int colonIndex = endpoint.lastIndexOf(':');
        return new Rejection(
                HostAndPort.fromParts(
                        colonIndex == 0 ? server.getHost() : endpoint.substring(0, colonIndex),
                        Integer.parseInt(endpoint.substring(colonIndex + 1))),
                code.equals("ASK"));
    }

    /** Returns null unless the completed {@code reply} is a rejection. */
    static @Nullable Rejection parse(CompletableFuture<?> reply, HostAndPort server) {
        return reply.state() == Future.State.FAILED ? parse(reply.exceptionNow(), server) : null;
    }

    /** Returns a pipeline in which {@code ASKING} precedes each of {@code commands}. */
    static List<AsyncCommand<byte[], byte[], ?>> prependAsking(List<AsyncCommand<byte[], byte[], ?>> commands) {
        List<AsyncCommand<byte[], byte[], ?>> pipeline = new ArrayList<>();
        for (AsyncCommand<byte[], byte[], ?> command : commands) {
            pipeline.add(
                    new AsyncCommand<>(new Command<>(CommandType.ASKING, new StatusOutput<>(ByteArrayCodec.INSTANCE))));
            pipeline.add(command);
        }
        return pipeline;
    }
}
