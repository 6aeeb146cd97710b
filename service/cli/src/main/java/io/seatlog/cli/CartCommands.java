package io.seatlog.cli;

import io.seatlog.api.CartInfo;
import io.seatlog.api.CartPage;
import io.seatlog.catalog.CatalogCommand;
import io.seatlog.catalog.Item;
import io.seatlog.client.CartRef;
import io.seatlog.client.CatalogClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code seatlog cart}. */
@Command(
        name = "cart",
        description = "Hold, sell, change and read carts of tickets.",
        subcommands = {
            CartCommands.Hold.class,
            CartCommands.Extend.class,
            CartCommands.Release.class,
            CartCommands.Purchase.class,
            CartCommands.Refund.class,
            CartCommands.Transfer.class,
            CartCommands.Exchange.class,
            CartCommands.Scan.class,
            CartCommands.Get.class,
            CartCommands.ListCarts.class
        })
@SuppressWarnings("NullAway.Init") // picocli sets the fields
final class CartCommands {
    private static final String VERSION_HELP = "The version that the cart must have, so that a repetition fails.";

    private CartCommands() {}

    static class CartId {
        @Parameters(index = "0", paramLabel = "CART", description = "A positive ID, which is never reused.")
        long id;

        @Option(names = "--owner", required = true, paramLabel = "ID", description = "The cart's owner.")
        long owner;
    }

    static final class ExistingCart extends CartId {
        @Option(
                names = "--events",
                required = true,
                split = ",",
                paramLabel = "EVENT",
                description = "All events of the cart.")
        List<Long> events;
    }

    static final class Channel {
        @Option(names = "--channel", paramLabel = "NAME", description = "Take seats that are blocked for this channel.")
        String name = "";
    }

    static final class Ttl {
        @Option(
                names = "--ttl",
                paramLabel = "DURATION",
                defaultValue = "10m",
                converter = DurationConverter.class,
                description = "How long the hold lasts from the first attempt. Default: ${DEFAULT-VALUE}.")
        Duration duration;
    }

    abstract static class Change extends CatalogRequestCommand {
        @Mixin
        ExistingCart cart;

        @Option(names = "--if-version", paramLabel = "N", description = VERSION_HELP)
        long version;
    }

    abstract static class VersionedChange extends CatalogRequestCommand {
        @Mixin
        ExistingCart cart;

        @Option(names = "--if-version", required = true, paramLabel = "N", description = VERSION_HELP)
        long version;
    }

    @Command(name = "hold", description = "Create a cart that holds all items, or none.")
    static final class Hold extends CatalogRequestCommand {
        @Mixin
        private CartId cart;

        @Parameters(
                index = "1..*",
                arity = "1..*",
                paramLabel = "ITEM",
                converter = CatalogText.ItemConverter.class,
                description = CatalogText.ITEM_HELP)
        private List<Item> items;

        @Mixin
        private Channel channel;

        @Mixin
        private Ttl ttl;

        @Override
        CatalogCommand createCommand() {
            return new CatalogCommand.Hold(cart.id, cart.owner, ttl.duration.toMillis(), channel.name, 0, items);
        }
    }

    @Command(name = "extend", description = "Extend the hold of a cart.")
    static final class Extend extends Change {
        @Mixin
        private Ttl ttl;

        @Override
        CatalogCommand createCommand() {
            return new CatalogCommand.Extend(cart.id, cart.owner, cart.events, version, ttl.duration.toMillis());
        }
    }

    @Command(name = "release", description = "Free a held cart.")
    static final class Release extends Change {
        @Override
        CatalogCommand createCommand() {
            return new CatalogCommand.Release(cart.id, cart.owner, cart.events, version);
        }
    }

    @Command(name = "purchase", description = "Sell a held cart.")
    static final class Purchase extends Change {
        @Override
        CatalogCommand createCommand() {
            return new CatalogCommand.Purchase(cart.id, cart.owner, cart.events, version);
        }
    }

    @Command(name = "refund", description = "Free the items of a sold cart that are not scanned.")
    static final class Refund extends Change {
        @Override
        CatalogCommand createCommand() {
            return new CatalogCommand.Refund(cart.id, cart.owner, cart.events, version);
        }
    }

    @Command(name = "transfer", description = "Give a sold cart to another owner.")
    static final class Transfer extends VersionedChange {
        @Option(names = "--new-owner", required = true, paramLabel = "ID", description = "The recipient.")
        private long newOwner;

        @Override
        CatalogCommand createCommand() {
            return new CatalogCommand.Transfer(cart.id, cart.owner, cart.events, version, newOwner);
        }
    }

    @Command(name = "exchange", description = "Replace the items of a held or sold cart.")
    static final class Exchange extends VersionedChange {
        @Parameters(
                index = "1..*",
                arity = "1..*",
                paramLabel = "ITEM",
                converter = CatalogText.ItemConverter.class,
                description = CatalogText.ITEM_HELP)
        private List<Item> items;

        @Mixin
        private Channel channel;

        @Override
        CatalogCommand createCommand() {
            return new CatalogCommand.Exchange(cart.id, cart.owner, cart.events, version, channel.name, items);
        }
    }

    @Command(name = "scan", description = "Admit a sold cart to one of its events, once.")
    static final class Scan extends Change {
        @Option(names = "--event", paramLabel = "EVENT", description = "Default: the cart's only event.")
        private long event;

        @Override
        CatalogCommand createCommand() {
            return new CatalogCommand.Scan(cart.id, cart.owner, cart.events, version, event);
        }
    }

    @Command(name = "get", description = "Read a cart linearizably.")
    static final class Get extends ClientCommand {
        @Mixin
        private ExistingCart cart;

        @Override
        public Integer call() throws IOException {
            try (var client = new CatalogClient(connection.loadClientOptions())) {
                return printRead(
                        client.getCart(new CartRef(cart.id, cart.owner, cart.events, 0)),
                        info -> printCart(output, info));
            }
        }
    }

    @Command(name = "list", description = "List an owner's carts from one replica's state, which may be stale.")
    static final class ListCarts extends ClientCommand {
        @Option(names = "--owner", required = true, paramLabel = "ID", description = "The owner.")
        private long owner;

        @Override
        public Integer call() throws IOException {
            try (var client = new CatalogClient(connection.loadClientOptions())) {
                for (long after = 0; ; ) {
                    CompletableFuture<CartPage> read = client.listCarts(owner, after);
                    int exitCode =
                            printRead(read, page -> page.getCartsList().forEach(info -> printCart(output, info)));
                    if (exitCode != ExitCode.OK || !read.join().hasNextAfter()) {
                        return exitCode;
                    }
                    after = read.join().getNextAfter();
                }
            }
        }
    }

    private static void printCart(OutputOptions output, CartInfo cart) {
        output.printResult(CatalogText.describeCart(cart), CatalogText.convertToJson(cart));
    }
}
