package io.trimfan.storeserver.raft;

import org.apache.ratis.conf.Parameters;
import org.apache.ratis.rpc.RpcFactory;
import org.apache.ratis.rpc.RpcType;

/** Hands a {@link RaftSender} to Ratis, which instantiates this class by name. */
public final class PeerRpcType implements RpcType {
    private static final String SENDER_KEY = "trimfan.sender";

    static Parameters toParameters(RaftSender sender) {
        Parameters parameters = new Parameters();
        parameters.put(SENDER_KEY, sender, RaftSender.class);
        return parameters;
    }

    @Override
    public String name() {
        return PeerRpcType.class.getName();
    }

    @Override
    public RpcFactory newFactory(Parameters parameters) {
        return parameters.getNonNull(SENDER_KEY, RaftSender.class);
    }
}
