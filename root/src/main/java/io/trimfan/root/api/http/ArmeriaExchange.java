package io.trimfan.root.api.http;

import static java.util.Objects.requireNonNull;

import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpObject;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.common.logging.RequestLogProperty;
import com.linecorp.armeria.common.stream.SubscriptionOption;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.netty.channel.Channel;
import io.netty.util.AsciiString;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.reactivestreams.Subscriber;
import org.reactivestreams.Subscription;

/** A call that Armeria has routed. */
record ArmeriaExchange(ServiceRequestContext context) implements Exchange {
    private record BodySubscriber(BodyReader reader) implements Subscriber<HttpObject> {
        @Override
        public void onSubscribe(Subscription subscription) {
            subscription.request(Long.MAX_VALUE);
        }

        @Override
        public void onNext(HttpObject object) {
            if (object instanceof HttpData chunk) {
                reader.addChunk(chunk.byteBuf());
            }
        }

        @Override
        public void onComplete() {
            reader.finishBody();
        }

        @Override
        public void onError(Throwable cause) {
            reader.abortBody(cause);
        }
    }

    @Override
    public RequestHeaders getHeaders() {
        return context.request().headers();
    }

    @Override
    public Channel getChannel() {
        return requireNonNull(
                context.log().ensureAvailable(RequestLogProperty.SESSION).channel());
    }

    @Override
    public Executor getBlockingExecutor() {
        return context.blockingTaskExecutor();
    }

    @Override
    public void addResponseHeader(AsciiString name, String value) {
        context.addAdditionalResponseHeader(name, value);
    }

    @Override
    public void startBody(BodyReader reader) {
        context.request()
                .subscribe(
                        new BodySubscriber(reader),
                        context.eventLoop().withoutContext(),
                        SubscriptionOption.WITH_POOLED_OBJECTS);
    }

    @Override
    public void abortUpload() {
        context.request().abort();
    }

    @Override
    public boolean isCancelled() {
        return context.isCancelled();
    }

    @Override
    public boolean isMultiplexed() {
        return context.sessionProtocol().isMultiplex();
    }

    @Override
    public CompletableFuture<?> getCompletion() {
        return context.log().whenComplete();
    }
}
