/** Types that every module shares. */
@NullMarked
package io.trimfan.core;

import org.jspecify.annotations.NullMarked;
