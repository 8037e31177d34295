//! Encrypted, paced and acknowledged frames over a lossy radio.
