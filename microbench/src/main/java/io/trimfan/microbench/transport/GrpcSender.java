package io.trimfan.microbench.transport;

import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.StreamObserver;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.trimfan.bench.roofline.RequestSender;
import io.trimfan.node.CongestionControl;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;

/** Copies each signature's columns into a reused array, and makes one call per partition from the worker's thread. */
final class GrpcSender implements RequestSender {
    private final MethodDescriptor<ByteBuffer, ByteBuffer> method = GrpcMethod.createDescriptor();
    private final RequestShape shape;
    private final MemorySegment columns;
    private final byte[] message;
    private final Replicas<ManagedChannel> replicas;

    GrpcSender(EventLoop eventLoop, ComparisonRoot.Job job) {
        shape = job.shape();
        columns = shape.allocateColumns();
        message = new byte[shape.columnBytes()];
        CongestionControl congestionControl = job.design().getCongestionControl();
        replicas = Replicas.connectAll(
                job.portsByPartition(),
                address -> NettyChannelBuilder.forAddress(address)
                        .channelType(job.design().getChannelType())
                        .eventLoopGroup(eventLoop)
                        .withOption(ChannelOption.WRITE_BUFFER_WATER_MARK, new WriteBufferWaterMark(2 << 20, 4 << 20))
                        .withOption(congestionControl.getOption(), congestionControl.encodeName())
                        .flowControlWindow(GrpcMethod.FLOW_CONTROL_WINDOW)
                        .usePlaintext()
                        .directExecutor()
                        .disableRetry()
                        .build());
    }

    @Override
    public void sendRequest(Runnable replyListener) {
        ReplyObserver observer = new ReplyObserver(replyListener);
        for (RequestShape.PayloadShape payload : shape.payloads()) {
            payload.copyColumns(columns, MemorySegment.ofArray(message));
            for (int partition : payload.partitions()) {
                ClientCalls.asyncUnaryCall(
                        replicas.chooseConnection(partition).newCall(method, CallOptions.DEFAULT),
                        ByteBuffer.wrap(message, 0, payload.size()),
                        observer);
            }
        }
    }

    @Override
    public void close() {
        replicas.streamConnections().forEach(ManagedChannel::shutdown);
    }

    private record ReplyObserver(Runnable replyListener) implements StreamObserver<ByteBuffer> {
        @Override
        public void onNext(ByteBuffer scores) {}

        @Override
        public void onError(Throwable cause) {
            throw new IllegalStateException("a call failed, so its request cannot complete", cause);
        }

        @Override
        public void onCompleted() {
            replyListener.run();
        }
    }
}
