/** The figures of a canary and its stable version, and the verdict that follows from them. See journal/canary-verdict.md. */
@NullMarked
package io.trimfan.core.canary;

import org.jspecify.annotations.NullMarked;
