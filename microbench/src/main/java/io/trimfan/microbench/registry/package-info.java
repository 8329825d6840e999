/** The registry's behaviour with as many clients as the largest cluster has. */
@NullMarked
package io.trimfan.microbench.registry;

import org.jspecify.annotations.NullMarked;
