package io.trimfan.model;

import io.trimfan.core.catalog.Signature;

/** An immutable model, bound to feature definitions. It addresses features only by their index in its signature. */
public sealed interface Model permits LinearModel, TreeEnsemble {
    /** Returns exactly the features that the model's evaluated splits and non-zero weights read. */
    Signature getSignature();

    Link link();

    /** Returns this model with another link. {@link Link#IDENTITY} makes any scorer return raw scores. */
    Model withLink(Link newLink);
}
