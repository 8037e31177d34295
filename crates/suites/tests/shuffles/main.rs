//! Every answer is a function of the records held. Real nodes play a history, and a node that missed it then gets its records one at
//! a time, in many orders and with restarts between. It must give the same answers every time.

mod evacuations;
mod records;
mod replay;
mod trust;
