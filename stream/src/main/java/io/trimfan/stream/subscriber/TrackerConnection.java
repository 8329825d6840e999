package io.trimfan.stream.subscriber;

import io.trimfan.stream.wire.FrameKind;
import io.trimfan.stream.wire.LoadReport;
import io.trimfan.stream.wire.PublisherStatus;
import io.trimfan.stream.wire.WireReader;
import io.trimfan.stream.wire.WireWriter;
import io.trimfan.transport.ProtocolException;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A connection to the active publisher, which tells a node where to load its tables. */
public final class TrackerConnection {
    private static final int PING_TICK_COUNT = 3;

    private final PublisherDirectory directory;
    private final Runnable openListener;
    private final BiConsumer<String, String> sourceListener;
    private @Nullable String address;
    private @Nullable PublisherConnection connection;
    private boolean isOpen;

    /** {@code sourceListener} gets a table's ID and the address of its source. */
    public TrackerConnection(
            PublisherDirectory directory, Runnable openListener, BiConsumer<String, String> sourceListener) {
        this.directory = directory;
        this.openListener = openListener;
        this.sourceListener = sourceListener;
    }

    /** Opens, moves or closes the connection. */
    public void updateConnection(boolean isNeeded) {
        String newAddress = isNeeded ? directory.selectActiveAddress(null) : null;
        if (!Objects.equals(address, newAddress)) {
            closeConnection();
            address = newAddress;
        }
        if (address != null && connection == null) {
            connection = directory.connect(address, PING_TICK_COUNT, new Listener());
        }
    }

    public void handleTick() {
        if (connection != null) {
            connection.handleTick();
        }
    }

    /** Drops {@code report} unless the connection is open. */
    public void sendReport(LoadReport report) {
        if (isOpen && connection != null) {
            connection.sendFrame(FrameKind.LOAD_REPORT, new WireWriter().writeJson(report));
        }
    }

    private void closeConnection() {
        if (connection != null) {
            connection.close();
        }
        connection = null;
        isOpen = false;
    }

    private final class Listener implements PublisherConnection.Listener {
        @Override
        public void onStatus(PublisherStatus status) {
            if (!isOpen) {
                isOpen = true;
                openListener.run();
            }
        }

        @Override
        public void onFrame(FrameKind kind, WireReader reader, int frameLength) {
            if (kind != FrameKind.LOAD_SOURCE) {
                throw new ProtocolException("unexpected stream frame %s from the tracker", kind);
            }
            sourceListener.accept(reader.readJson(String.class), reader.readJson(String.class));
        }

        @Override
        public void onFailure(String reason) {
            closeConnection();
        }
    }
}
