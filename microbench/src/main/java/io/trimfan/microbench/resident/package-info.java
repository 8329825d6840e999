/** Measures a leaf's resident tables and kernels. See journal/resident-tables.md. */
@NullMarked
package io.trimfan.microbench.resident;

import org.jspecify.annotations.NullMarked;
