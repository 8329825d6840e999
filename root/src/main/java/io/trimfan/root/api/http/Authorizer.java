package io.trimfan.root.api.http;

import com.linecorp.armeria.common.HttpHeaderNames;
import com.linecorp.armeria.common.RequestHeaders;
import io.trimfan.core.TrimfanException.Code;
import io.trimfan.node.Credentials;
import io.trimfan.node.Role;
import io.trimfan.root.api.call.ApiError;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Checks the bearer token of a request. */
public record Authorizer(Credentials credentials) {
    public static final String BEARER_PREFIX = "Bearer ";

    /** Returns why the request may not act as {@code role}, or null if it may. */
    @Nullable
    public ApiError findRefusal(RequestHeaders headers, Role role) {
        if (!credentials.isEnabled()) {
            // Loopback alone is no protection from a web page that is open in a browser on this machine.
            return role == Role.WRITE && headers.contains(HttpHeaderNames.ORIGIN)
                    ? ApiError.of(
                            Code.PERMISSION_DENIED, "a root without credentials refuses writes with an Origin header")
                    : null;
        }
        String header = headers.get(HttpHeaderNames.AUTHORIZATION, "");
        boolean isBearer = header.regionMatches(/* ignoreCase= */ true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length());
        String token = isBearer ? header.substring(BEARER_PREFIX.length()) : "";
        if (credentials.isAuthorized(role, token)) {
            return null;
        }
        boolean isKnown = Arrays.stream(Role.values()).anyMatch(other -> credentials.isAuthorized(other, token));
        return ApiError.of(
                isKnown ? Code.PERMISSION_DENIED : Code.UNAUTHENTICATED,
                "this call requires the " + role + " token in the header 'Authorization: Bearer TOKEN'");
    }
}
