package io.trimfan.stream.serving;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.trimfan.stream.wire.FrameKind;
import io.trimfan.stream.wire.Handshake;
import io.trimfan.stream.wire.IndexKeys;
import io.trimfan.stream.wire.LeafCapacity;
import io.trimfan.stream.wire.LoadReport;
import io.trimfan.stream.wire.PublisherStatus;
import io.trimfan.stream.wire.RelayOffer;
import io.trimfan.stream.wire.RequestSample;
import io.trimfan.stream.wire.ResidentSetStatus;
import io.trimfan.stream.wire.SubscriptionRequest;
import io.trimfan.stream.wire.WireReader;
import io.trimfan.stream.wire.WireWriter;
import io.trimfan.transport.Link;
import io.trimfan.transport.LinkListener;
import io.trimfan.transport.Message;
import io.trimfan.transport.ProtocolException;
import io.trimfan.transport.Scheduler;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One accepted connection. It has at most one subscription. Only the link's thread uses it, apart from {@link #notifyChange} and the {@link IndexKeys.Source}. */
final class SubscriberSession implements LinkListener, IndexKeys.Source {
    private static final Logger logger = LoggerFactory.getLogger(SubscriberSession.class);

    /** A connection is closed after one to two such intervals without a frame. */
    private static final long SILENCE_CHECK_NANOS = SECONDS.toNanos(10);

    private final SessionServer server;
    private final WireReader reader = new WireReader();
    private final WireWriter frame = new WireWriter();
    private @Nullable Link link;
    private Scheduler.@Nullable ScheduledTask silenceCheck;
    private @Nullable String nodeId;
    private @Nullable PublisherStatus sentStatus;
    private ResidentSetStatus sentResidentSet = ResidentSetStatus.UNLIMITED;
    private @Nullable SubscriptionSender sender;
    private @Nullable RelayOffer relayOffer;
    private boolean hasReceivedFrame;
    private volatile boolean closed;

    SubscriberSession(SessionServer server) {
        this.server = server;
    }

    /** Reports a new batch or status. Any thread may call it, after the handshake. */
    void notifyChange() {
        getLink().getScheduler().execute(() -> {
            if (!closed) {
                sendStatus();
                if (sender != null) {
                    sender.handleBatch();
                }
            }
        });
    }

    @Override
    public void requestKeys(int fromOrdinal) {
        getLink().getScheduler().execute(() -> {
            if (!closed) {
                frame.writeVarint(fromOrdinal).sendFrame(getLink(), FrameKind.KEY_REQUEST);
            }
        });
    }

    @Override
    public boolean isClosed() {
        return closed;
    }

    @Override
    public void onOpen(Link openedLink) {
        link = openedLink;
        silenceCheck = openedLink.getScheduler().schedule(SILENCE_CHECK_NANOS, this::checkSilence);
    }

    @Override
    public void onMessage(Message message, int frameLength) {
        if (closed) {
            return;
        }
        hasReceivedFrame = true;
        if (nodeId == null) {
            acceptHello(message);
            return;
        }
        FrameKind kind = reader.openFrame(message);
        if (kind == FrameKind.PING) {
            frame.writeSigned(reader.readSigned())
                    .writeSigned(getLink().getScheduler().getNanoTime())
                    .sendFrame(getLink(), FrameKind.PONG);
        } else if (kind == FrameKind.CAPACITY) {
            server.getReportListener().onCapacity(nodeId, reader.readJson(LeafCapacity.class));
        } else if (kind == FrameKind.REQUEST_SAMPLE) {
            server.getReportListener().onSample(nodeId, RequestSample.readFrom(reader));
        } else if (kind == FrameKind.INDEX_KEYS) {
            server.handleKeys(this, IndexKeys.readFrom(reader));
        } else if (kind == FrameKind.RELAY_OFFER && sender == null) {
            relayOffer = reader.readJson(RelayOffer.class);
        } else if (kind == FrameKind.SUBSCRIBE && sender == null) {
            sender = server.createSender(getLink(), SubscriptionRequest.readFrom(reader), relayOffer);
            sender.handleBatch();
        } else if (kind == FrameKind.ACKNOWLEDGEMENT && sender != null) {
            sender.acknowledgeBytes(reader.readVarint());
        } else if (kind == FrameKind.BYTE_LIMIT && sender != null) {
            sender.setByteLimit(reader.readVarint());
        } else if (kind == FrameKind.LOAD_REPORT) {
            LoadReport report = reader.readJson(LoadReport.class);
            String source = server.selectSource(report, getLink().getScheduler().getNanoTime());
            frame.writeJson(report.tableId()).writeJson(source).sendFrame(getLink(), FrameKind.LOAD_SOURCE);
        } else {
            throw new ProtocolException("unexpected stream frame %s from %s", kind, nodeId);
        }
    }

    @Override
    public void onClose(@Nullable Throwable cause) {
        closed = true;
        server.removeSession(this);
        if (silenceCheck != null) {
            silenceCheck.cancel();
        }
        if (sender != null) {
            sender.close();
        }
        if (cause != null && nodeId != null) {
            logger.info("The connection of {} has ended: {}", nodeId, cause.toString());
        }
    }

    private void acceptHello(Message message) {
        if (message instanceof Message.Hello) {
            // A root expects a leaf that had this port before.
            getLink().send(new Message.Refusal("this is a publisher, not a leaf"));
            closeLink();
            return;
        }
        FrameKind kind = reader.openFrame(message);
        if (kind != FrameKind.HELLO) {
            throw new ProtocolException("stream frame %s precedes the handshake", kind);
        }
        Handshake.Hello hello = reader.readJson(Handshake.Hello.class);
        String refusal = server.findRefusal(hello);
        if (refusal != null) {
            frame.writeJson(refusal).sendFrame(getLink(), FrameKind.REFUSAL);
            closeLink();
            return;
        }
        nodeId = String.valueOf(hello.nodeId());
        frame.writeJson(server.createWelcome(hello)).sendFrame(getLink(), FrameKind.WELCOME);
        server.addSession(this);
        sendStatus();
    }

    private void sendStatus() {
        ResidentSetStatus residentSet = server.getResidentSet();
        if (!residentSet.equals(sentResidentSet)) {
            sentResidentSet = residentSet;
            frame.writeJson(residentSet).sendFrame(getLink(), FrameKind.RESIDENT_SET);
        }
        PublisherStatus status = server.getStatus();
        if (!status.equals(sentStatus)) {
            sentStatus = status;
            frame.writeJson(status).sendFrame(getLink(), FrameKind.STATUS);
        }
    }

    private void checkSilence() {
        if (hasReceivedFrame) {
            hasReceivedFrame = false;
            silenceCheck = getLink().getScheduler().schedule(SILENCE_CHECK_NANOS, this::checkSilence);
        } else {
            closeLink();
        }
    }

    private void closeLink() {
        closed = true;
        getLink().close();
    }

    private Link getLink() {
        return Objects.requireNonNull(link);
    }
}
