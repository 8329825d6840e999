/** Root-leaf transport designs, compared between real processes. */
@NullMarked
package io.trimfan.microbench.transport;

import org.jspecify.annotations.NullMarked;
