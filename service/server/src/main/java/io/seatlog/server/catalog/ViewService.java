package io.seatlog.server.catalog;

import static io.seatlog.server.grpc.UnaryCalls.answerCall;

import io.grpc.stub.StreamObserver;
import io.seatlog.api.CartPage;
import io.seatlog.api.CatalogViewsGrpc;
import io.seatlog.api.EventInfo;
import io.seatlog.api.GetEventRequest;
import io.seatlog.api.GetSectionMapRequest;
import io.seatlog.api.ListCartsRequest;
import io.seatlog.api.SectionMapInfo;
import io.seatlog.server.access.Access;
import io.seatlog.server.access.Scope;
import io.seatlog.server.grpc.GrpcService;
import java.util.Map;

/** The CatalogViews gRPC service. */
public final class ViewService extends CatalogViewsGrpc.CatalogViewsImplBase {
    private final ViewReader reader;

    public ViewService(ViewReader reader) {
        this.reader = reader;
    }

    public GrpcService createService() {
        return GrpcService.create(
                this,
                Map.of(
                        "GetEvent",
                        ViewRoutes.EVENT_ACCESS,
                        "GetSectionMap",
                        Access.allowScopes(Scope.READ),
                        "ListCarts",
                        Access.allowScopes(Scope.READ)));
    }

    @Override
    public void getEvent(GetEventRequest request, StreamObserver<EventInfo> observer) {
        answerCall(
                observer,
                () -> reader.runRead(views -> {
                    ViewReader.Answer<EventInfo> answer = views.readEvent(request);
                    return answer.content().getMessage().toBuilder()
                            .setAsOfMs(answer.asOfMillis())
                            .setStalenessMs(answer.stalenessMillis())
                            .build();
                }));
    }

    @Override
    public void getSectionMap(GetSectionMapRequest request, StreamObserver<SectionMapInfo> observer) {
        answerCall(
                observer,
                () -> reader.runRead(views -> {
                    ViewReader.Answer<SectionMapInfo> answer = views.readSectionMap(request);
                    return answer.content().getMessage().toBuilder()
                            .setAsOfMs(answer.asOfMillis())
                            .setStalenessMs(answer.stalenessMillis())
                            .build();
                }));
    }

    @Override
    public void listCarts(ListCartsRequest request, StreamObserver<CartPage> observer) {
        answerCall(
                observer,
                () -> reader.runRead(views -> {
                    ViewReader.Answer<CartPage> answer = views.listCarts(request);
                    return answer.content().getMessage().toBuilder()
                            .setAsOfMs(answer.asOfMillis())
                            .setStalenessMs(answer.stalenessMillis())
                            .build();
                }));
    }
}
