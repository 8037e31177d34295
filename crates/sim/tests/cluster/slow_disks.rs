//! What a node shows while its disk has only its reserve, or has stalled.
