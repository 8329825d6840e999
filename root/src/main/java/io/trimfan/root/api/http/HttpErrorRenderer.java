package io.trimfan.root.api.http;

import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.MediaType;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.common.util.Exceptions;
import com.linecorp.armeria.server.ServerErrorHandler;
import com.linecorp.armeria.server.ServiceConfig;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.trimfan.root.api.call.ApiError;
import io.trimfan.root.api.json.JsonCodec;
import org.jspecify.annotations.Nullable;

/** Gives the errors that Armeria raises by itself, such as an unknown path or method, the API's JSON shape. */
final class HttpErrorRenderer implements ServerErrorHandler {
    @Override
    public @Nullable HttpResponse onServiceException(ServiceRequestContext context, Throwable cause) {
        return null; // Armeria's default handler selects the status, and then calls renderStatus.
    }

    @Override
    public AggregatedHttpResponse renderStatus(
            @Nullable ServiceRequestContext context,
            ServiceConfig config,
            @Nullable RequestHeaders headers,
            HttpStatus status,
            @Nullable String description,
            @Nullable Throwable cause) {
        if (status.equals(HttpStatus.INTERNAL_SERVER_ERROR) && cause != null && !Exceptions.isStreamCancelling(cause)) {
            ApiError error = ApiError.of(cause);
            return AggregatedHttpResponse.of(
                    status, MediaType.JSON, JsonCodec.formatError(error.code(), error.message()));
        }
        String code = Ascii.toUpperCase(status.reasonPhrase()).replace(' ', '_');
        String message = requireNonNullElse(description, status.reasonPhrase());
        if (headers != null) {
            message = "%s: %s %.300s".formatted(message, headers.method(), headers.path());
        }
        return AggregatedHttpResponse.of(status, MediaType.JSON, JsonCodec.formatError(code, message));
    }
}
