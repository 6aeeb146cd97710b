package io.seatlog.peer;

import com.alipay.sofa.jraft.option.NodeOptions;
import com.alipay.sofa.jraft.option.RpcOptions;
import com.alipay.sofa.jraft.rpc.RaftRpcFactory;
import com.alipay.sofa.jraft.rpc.RpcClient;
import com.alipay.sofa.jraft.rpc.RpcServer;
import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.SPI;

/** The service provider through which a JRaft node obtains the {@link TransportRpc} of its options. */
@SPI(priority = 1)
public final class TransportRpcFactory implements RaftRpcFactory {
    static final class Options extends NodeOptions {
        private final TransportRpc rpc;

        Options(TransportRpc rpc) {
            this.rpc = rpc;
        }
    }

    private record ClientSource(RpcClient client) implements ConfigHelper<RpcClient> {
        @Override
        public void config(RpcClient instance) {}
    }

    @Override
    public ConfigHelper<RpcClient> defaultJRaftClientConfigHelper(RpcOptions options) {
        return new ClientSource(((Options) options).rpc);
    }

    @Override
    public RpcClient createRpcClient(ConfigHelper<RpcClient> helper) {
        return ((ClientSource) helper).client();
    }

    @Override
    public RpcServer createRpcServer(Endpoint endpoint, ConfigHelper<RpcServer> helper) {
        throw new UnsupportedOperationException("TransportRpc serves the requests to " + endpoint);
    }

    @Override
    public void registerProtobufSerializer(String className, Object... arguments) {
        // TransportRpc has its own list of message types.
    }
}
