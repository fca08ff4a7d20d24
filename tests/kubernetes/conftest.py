"""Each test has a Kubernetes of its own, in a network that reaches nothing else."""

import contextlib

import pytest
from control_plane import ControlPlane
from harness.network import private_network
from kubelet import Kubelet
from release import Release


@pytest.fixture
def release(folder):
    """It is not installed yet."""
    with private_network(), contextlib.ExitStack() as cleanup:
        api = cleanup.enter_context(contextlib.closing(ControlPlane(folder)))
        api.start()
        kubelet = cleanup.enter_context(contextlib.closing(Kubelet(api)))
        kubelet.start()
        yield Release(api, kubelet, cleanup)
        assert not kubelet.errors
