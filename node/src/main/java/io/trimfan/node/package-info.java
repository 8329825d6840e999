/** What every server process shares: credentials, metrics and health endpoints. */
@NullMarked
package io.trimfan.node;

import org.jspecify.annotations.NullMarked;
