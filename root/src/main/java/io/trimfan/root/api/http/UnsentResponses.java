package io.trimfan.root.api.http;

import static java.util.Objects.requireNonNull;

import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.logging.RequestLogProperty;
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

    static void reserveCall(ServiceRequestContext context) {
        if (!tryReserve(context, CALL_BYTES)) {
            abortConnection(getChannel(context));
        }
    }

    /** Returns {@code content}, or else releases it and throws. */
    public static HttpData reserveContent(ServiceRequestContext context, HttpData content) {
        int byteCount = content.length();
        if (tryReserve(context, byteCount)) {
            return content;
        }
        content.close();
        long capacity = getChannel(context).attr(ACCOUNT).get().capacity;
        throw new TrimfanException(
                byteCount > capacity - CALL_BYTES ? Code.TOO_LARGE : Code.RESOURCE_EXHAUSTED,
                "the response of %d bytes does not fit in the limit of %d bytes for responses that clients have not read",
                byteCount,
                capacity);
    }

    private static boolean tryReserve(ServiceRequestContext context, int byteCount) {
        Reservation reservation = getChannel(context).attr(ACCOUNT).get().reservation;
        boolean reserved = reservation.tryAdd(byteCount);
        if (reserved) {
            var _ = context.log().whenComplete().thenRun(() -> reservation.subtract(byteCount));
        }
        return reserved;
    }

    private static Channel getChannel(ServiceRequestContext context) {
        return requireNonNull(
                context.log().ensureAvailable(RequestLogProperty.SESSION).channel());
    }

    // Channel.close() would pass through the HTTP/2 and TLS handlers, which wait for the unsent bytes.
    private static void abortConnection(Channel channel) {
        ChannelHandlerContext firstHandler = channel.pipeline().firstContext();
        if (firstHandler != null) {
            var _ = firstHandler.close();
        }
    }
}
