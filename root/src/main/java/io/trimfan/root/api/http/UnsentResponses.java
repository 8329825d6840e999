package io.trimfan.root.api.http;

import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.util.AttributeKey;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.root.admission.MemoryBudget;
import io.trimfan.root.admission.MemoryBudget.Reservation;

/**
 * Counts each call against its connection until its response is written to the socket. When the budget is exhausted, the
 * connection that holds the most is closed: its client is not reading.
 */
public final class UnsentResponses {
    /** A call's context and headers, and a response such as an error. HTTP/1.1 does not limit pipelined calls. */
    private static final int CALL_BYTES = 8 << 10;

    private static final AttributeKey<Account> ACCOUNT = AttributeKey.valueOf(UnsentResponses.class, "account");

    private record Account(Reservation reservation, long capacity) {}

    private UnsentResponses() {}

    static void registerConnection(Channel channel, MemoryBudget budget) {
        Reservation reservation = budget.openRevocableReservation(() -> abortConnection(channel));
        channel.attr(ACCOUNT).set(new Account(reservation, budget.getCapacity()));
        channel.closeFuture().addListener(_ -> reservation.close());
    }

    static void reserveCall(Exchange exchange) {
        if (!tryReserve(exchange, CALL_BYTES)) {
            abortConnection(exchange.getChannel());
        }
    }

    /** Returns {@code content}, or else releases it and throws. */
    public static HttpData reserveContent(ServiceRequestContext context, HttpData content) {
        return reserveContent(new ArmeriaExchange(context), content);
    }

    static HttpData reserveContent(Exchange exchange, HttpData content) {
        int byteCount = content.length();
        if (tryReserve(exchange, byteCount)) {
            return content;
        }
        content.close();
        long capacity = exchange.getChannel().attr(ACCOUNT).get().capacity;
        throw new TrimfanException(
                byteCount > capacity - CALL_BYTES ? Code.TOO_LARGE : Code.RESOURCE_EXHAUSTED,
                "the response of %d bytes does not fit in the limit of %d bytes for responses that clients have not read",
                byteCount,
                capacity);
    }

    private static boolean tryReserve(Exchange exchange, int byteCount) {
        Reservation reservation = exchange.getChannel().attr(ACCOUNT).get().reservation;
        boolean reserved = reservation.tryAdd(byteCount);
        if (reserved) {
            var _ = exchange.getCompletion().thenRun(() -> reservation.subtract(byteCount));
        }
        return reserved;
    }

    // Channel.close() would pass through the HTTP/2 and TLS handlers, which wait for the unsent bytes.
    private static void abortConnection(Channel channel) {
        ChannelHandlerContext firstHandler = channel.pipeline().firstContext();
        if (firstHandler != null) {
            var _ = firstHandler.close();
        }
    }
}
