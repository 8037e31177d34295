"""An order over four bad radio links, carried by Echelon and by existing systems. See docs/dev/peers.md."""
