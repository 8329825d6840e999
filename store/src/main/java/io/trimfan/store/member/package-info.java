/** What the nodes of a replicated store report about themselves. */
@NullMarked
package io.trimfan.store.member;

import org.jspecify.annotations.NullMarked;
