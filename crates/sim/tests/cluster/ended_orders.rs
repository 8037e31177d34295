//! An order that has ended comes back from no old copy, and its roll call can be read wherever it could have been before.
