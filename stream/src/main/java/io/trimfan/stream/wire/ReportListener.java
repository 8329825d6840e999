package io.trimfan.stream.wire;

/** A publisher's receiver of what roots and leaves report about the resident set. Any thread may call it. */
public interface ReportListener {
    void onCapacity(String nodeId, LeafCapacity capacity);

    void onSample(String nodeId, RequestSample sample);
}
