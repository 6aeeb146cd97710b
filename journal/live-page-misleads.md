# The live page misled

Found by a tester (a model) on 0.5.0, in a browser.

| It showed | It now shows |
|---|---|
| Without a quorum, "The seats are out of date"; for an unknown event, that error instead of the health | The replica's state first, and that it refuses commands. The event's error is in its own panel |
| Nothing of a dead reader, since a voter lists only those that called within 5 s | Its card as unreachable, for ten minutes. A page that is opened later cannot know it |
| A starting peer in green | A neutral "Reachable", which is all that a replica knows of a peer |
| An event's counts as seats in a stadium | One bar. Real positions would take a request for each of up to 4,096 sections |
| No blocked seats; 2,560 of 2,561 as 100%; "Sold 0" for an archived event | Their count; ">99.9%"; no counts |
| Another event in the focused row; on a phone, the chosen event off the screen | One element per event, ordered by CSS; it scrolls to the event |

The browser tests had covered only a healthy replica and a silent one. `LivePageTest` adds a lost quorum, a silent reader and TLS. Focus and scrolling have no test.
