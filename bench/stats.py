"""Quantiles, as a scenario's report takes them."""

import math


def quantile(values: list[float], share: float) -> float:
    """By nearest rank."""
    return sorted(values)[math.ceil(share * len(values)) - 1]
