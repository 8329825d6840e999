package io.trimfan.leaf;

import io.trimfan.core.catalog.SignatureId;
import io.trimfan.transport.Message.DesiredState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable snapshot of what a leaf runs, which its sessions read without locks.
 *
 * @param activeModel the announced version, or null while the leaf accepts no new requests
 * @param drainingModels recently replaced versions, latest first, which still score the frames already on their way
 * @param error why a version that the leaf needs has not loaded
 */
public record ServingState(
        DesiredState desiredState,
        @Nullable LoadedModel activeModel,
        List<LoadedModel> drainingModels,
        List<String> loadedVersions,
        @Nullable String error) {
    /** Returns the version that scores a payload trimmed to {@code signatureId}. */
    @Nullable
    LoadedModel findModel(SignatureId signatureId) {
        if (activeModel != null && activeModel.getSignature().getId().equals(signatureId)) {
            return activeModel;
        }
        for (LoadedModel model : drainingModels) {
            if (model.getSignature().getId().equals(signatureId)) {
                return model;
            }
        }
        return null;
    }
}
