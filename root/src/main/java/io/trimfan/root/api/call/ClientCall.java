package io.trimfan.root.api.call;

import com.linecorp.armeria.common.RequestHeaders;
import io.netty.channel.Channel;
import io.netty.util.AsciiString;
import java.util.concurrent.Executor;

/** One call, as a method's handler sees it. */
public interface ClientCall {
    RequestHeaders getHeaders();

    Channel getChannel();

    Executor getBlockingExecutor();

    /** Must precede the response. */
    void addResponseHeader(AsciiString name, String value);
}
