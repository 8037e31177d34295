"""What a record says happened, worked out once for all checks."""
