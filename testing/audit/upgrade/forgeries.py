"""The record is that of `store`, and so are the ways to falsify it."""

from ..store.forgeries import FORGERIES

__all__ = ["FORGERIES"]
