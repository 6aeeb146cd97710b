package io.seatlog.server.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.DynamicMessage;
import com.google.protobuf.InvalidProtocolBufferException;
import io.seatlog.api.CartItem;
import io.seatlog.api.CatalogResponse;
import org.junit.jupiter.api.Test;

class CatalogJsonTest {
    @Test
    void anItemIsWrittenLikeAnyOtherMessage() throws InvalidProtocolBufferException {
        CatalogResponse response = CatalogResponse.newBuilder()
                .addItems(CartItem.newBuilder().setEvent(7).setFirstSeat(0).setCount(2))
                .addFreedItems(CartItem.newBuilder()
                        .setEvent(Long.MAX_VALUE)
                        .setSection(3)
                        .setCount(1))
                .build();
        DynamicMessage untyped = DynamicMessage.parseFrom(CatalogResponse.getDescriptor(), response.toByteString());

        assertThat(CartItem.getDescriptor().getFields()).hasSize(4);
        assertThat(CatalogJson.formatMessage(response)).isEqualTo(CatalogJson.formatMessage(untyped));
    }
}
