package io.trimfan.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.InetAddresses;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioDatagramChannel;
import io.netty.handler.codec.dns.DatagramDnsQuery;
import io.netty.handler.codec.dns.DatagramDnsQueryDecoder;
import io.netty.handler.codec.dns.DatagramDnsResponse;
import io.netty.handler.codec.dns.DatagramDnsResponseEncoder;
import io.netty.handler.codec.dns.DefaultDnsRawRecord;
import io.netty.handler.codec.dns.DnsQuestion;
import io.netty.handler.codec.dns.DnsRecordType;
import io.netty.handler.codec.dns.DnsSection;
import io.netty.resolver.dns.SingletonDnsServerAddressStreamProvider;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class DnsResolverTest {
    @AutoClose("shutdownGracefully")
    private final EventLoopGroup eventLoops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());

    private volatile List<String> records = List.of("127.0.1.1");

    @Test
    void everyResolutionSeesCurrentRecordsAndFailureKeepsTheLast() {
        DnsResolver resolver = new DnsResolver(
                List.of("roots.test:7000"),
                new SingletonDnsServerAddressStreamProvider(startNameServer()),
                () -> (_, _) -> null);
        assertThat(resolver.get()).singleElement().hasToString("roots.test/127.0.1.1:7000");
        records = List.of("127.0.1.2");
        assertThat(resolver.get()).singleElement().hasToString("roots.test/127.0.1.2:7000");
        records = List.of();
        assertThat(resolver.get()).singleElement().hasToString("roots.test/127.0.1.2:7000");
    }

    @Test
    void everyResolutionReadsTheHostsFile() {
        Iterator<String> entries = List.of("127.0.2.1", "127.0.2.2").iterator();
        DnsResolver resolver = new DnsResolver(
                List.of("roots.test:7000"), new SingletonDnsServerAddressStreamProvider(startNameServer()), () -> {
                    InetAddress entry = InetAddresses.forString(entries.next());
                    return (_, _) -> entry;
                });

        assertThat(resolver.get()).singleElement().hasToString("roots.test/127.0.2.1:7000");
        assertThat(resolver.get()).singleElement().hasToString("roots.test/127.0.2.2:7000");
    }

    private InetSocketAddress startNameServer() {
        Channel channel = new Bootstrap()
                .group(eventLoops)
                .channel(NioDatagramChannel.class)
                .handler(new DatagramDnsQueryDecoder())
                .bind(InetAddress.getLoopbackAddress(), 0)
                .syncUninterruptibly()
                .channel();
        channel.pipeline().addLast(new DatagramDnsResponseEncoder(), new QueryHandler());
        return (InetSocketAddress) channel.localAddress();
    }

    private final class QueryHandler extends SimpleChannelInboundHandler<DatagramDnsQuery> {
        @Override
        protected void channelRead0(ChannelHandlerContext context, DatagramDnsQuery query) {
            DnsQuestion question = query.recordAt(DnsSection.QUESTION);
            DatagramDnsResponse response = new DatagramDnsResponse(
                            /* sender= */ query.recipient(), /* recipient= */ query.sender(), query.id())
                    .addRecord(DnsSection.QUESTION, question);
            if (question.type().equals(DnsRecordType.A)) {
                for (String address : records) {
                    byte[] bytes = InetAddresses.forString(address).getAddress();
                    response.addRecord(
                            DnsSection.ANSWER,
                            new DefaultDnsRawRecord(
                                    question.name(), DnsRecordType.A, 300, Unpooled.wrappedBuffer(bytes)));
                }
            }
            var _ = context.writeAndFlush(response);
        }
    }
}
