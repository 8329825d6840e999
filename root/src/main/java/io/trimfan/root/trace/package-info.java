/** Where the time of one request went: its response header and its OpenTelemetry spans. */
@NullMarked
package io.trimfan.root.trace;

import org.jspecify.annotations.NullMarked;
