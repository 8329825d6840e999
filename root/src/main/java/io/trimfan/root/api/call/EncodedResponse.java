package io.trimfan.root.api.call;

import com.linecorp.armeria.common.HttpData;
import com.linecorp.armeria.common.HttpHeaders;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.ResponseHeaders;

/** A whole response. Whoever sends or drops it must close {@code content}. */
public record EncodedResponse(ResponseHeaders headers, HttpData content, HttpHeaders trailers) {
    public EncodedResponse(ResponseHeaders headers, HttpData content) {
        this(headers, content, HttpHeaders.of());
    }

    public HttpResponse toHttpResponse() {
        return headers.isEndOfStream() ? HttpResponse.of(headers) : HttpResponse.of(headers, content, trailers);
    }
}
