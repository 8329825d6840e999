/** Judges a run by the promises, and presents it as JSON, text and HTML. */
@NullMarked
package io.trimfan.bench.report;

import org.jspecify.annotations.NullMarked;
