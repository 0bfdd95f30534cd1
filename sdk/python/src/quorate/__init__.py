"""Asynchronous client of a quorate cluster. The manual is docs/bots/python-sdk.md."""

from .answers import Certified, FinalAnswer, Pending, Refused, Submitted
from .client import Client
from .errors import ConfigError, InDoubtError, QuorateError, RejectedError
from .executor_client import ExecutorClient
from .intent import Action, Address, Custom, Instructions, Intent, Liquidation, Rebalance, compute_intent_key
from .options import ClientOptions, Endpoint
from .routing.copies import Statistics
from .subscription import ClusterPage
from .v1.preview_pb2 import Provisional

__all__ = [
    "Action",
    "Address",
    "Certified",
    "Client",
    "ClientOptions",
    "ClusterPage",
    "ConfigError",
    "Custom",
    "Endpoint",
    "ExecutorClient",
    "FinalAnswer",
    "InDoubtError",
    "Instructions",
    "Intent",
    "Liquidation",
    "Pending",
    "Provisional",
    "QuorateError",
    "Rebalance",
    "Refused",
    "RejectedError",
    "Statistics",
    "Submitted",
    "compute_intent_key",
]
