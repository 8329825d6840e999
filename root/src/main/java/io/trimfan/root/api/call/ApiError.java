package io.trimfan.root.api.call;

import com.google.common.base.Ascii;
import com.linecorp.armeria.common.HttpStatus;
import com.linecorp.armeria.common.util.Exceptions;
import io.grpc.Status;
import io.trimfan.core.TrimfanException;
import io.trimfan.core.TrimfanException.Code;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A failure as both protocols report it. It is a value, so that a refusal under overload costs no stack trace. */
public record ApiError(String code, HttpStatus httpStatus, Status.Code grpcCode, String message) implements Admission {
    static final ApiError NOT_READY = ApiError.of(Code.UNAVAILABLE, "the root is not ready; retry on another root");

    private static final Logger logger = LoggerFactory.getLogger(ApiError.class);
    // Messages quote the request, and gRPC clients refuse trailers over 8 KiB. A character takes up to 9 bytes there.
    private static final int MAX_MESSAGE_LENGTH = 800;

    public ApiError {
        message = Ascii.truncate(message, MAX_MESSAGE_LENGTH, "...");
    }

    public static ApiError of(Code code, String message) {
        HttpStatus httpStatus = switch (code) {
            case INVALID_ARGUMENT, FAILED_PRECONDITION, NOT_FOUND -> HttpStatus.BAD_REQUEST;
            case TOO_LARGE -> HttpStatus.REQUEST_ENTITY_TOO_LARGE;
            case RESOURCE_EXHAUSTED -> HttpStatus.TOO_MANY_REQUESTS;
            case UNAUTHENTICATED -> HttpStatus.UNAUTHORIZED;
            case PERMISSION_DENIED -> HttpStatus.FORBIDDEN;
            case UNAVAILABLE -> HttpStatus.SERVICE_UNAVAILABLE;
            case DEADLINE_EXCEEDED -> HttpStatus.REQUEST_TIMEOUT;
            case DATA_LOSS -> HttpStatus.INTERNAL_SERVER_ERROR;
        };
        Status.Code grpcCode =
                code == Code.TOO_LARGE ? Status.Code.RESOURCE_EXHAUSTED : Status.Code.valueOf(code.name());
        return new ApiError(code.name(), httpStatus, grpcCode, message);
    }

    /** Passes a {@link TrimfanException} on to the client. Any other failure is a bug, and goes only to the log. */
    public static ApiError of(Throwable failure) {
        if (Exceptions.peel(failure) instanceof TrimfanException error) {
            return of(error.getCode(), String.valueOf(error.getMessage()));
        }
        logger.error("A client call failed unexpectedly", failure);
        return new ApiError(
                "INTERNAL",
                HttpStatus.INTERNAL_SERVER_ERROR,
                Status.Code.INTERNAL,
                "internal error; the root's log has the cause");
    }
}
