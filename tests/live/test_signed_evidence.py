"""A flag's bundle has what its vehicle signed."""

import csv
import hashlib
import json
import shutil
import subprocess

from rig import eventually, harborline
from standard_fleet import bind, town

P256_KEY = bytes.fromhex("3039301306072a8648ce3d020106082a8648ce3d030107032200")


def sha(data):
    return hashlib.sha256(data).digest()


def verifies(packet, certificate, folder):
    """By IEEE 1609.2 and the `openssl` command, with none of our code."""
    attached = b"\x81\x01\x01" + certificate
    signer = attached if packet[:-66].endswith(attached) else b"\x80" + sha(certificate)[-8:]
    assert packet[:-66].endswith(signer)
    numbers = [int.from_bytes(half, "big") for half in (packet[-64:-32], packet[-32:])]
    numbers = [number.to_bytes(number.bit_length() // 8 + 1, "big") for number in numbers]
    pair = b"".join(bytes([2, len(number)]) + number for number in numbers)
    (folder / "signature").write_bytes(bytes([0x30, len(pair)]) + pair)
    (folder / "key").write_bytes(P256_KEY + bytes([certificate[-99] & 3]) + certificate[-98:-66])
    command = "openssl dgst -sha256 -keyform DER -verify key -signature signature".split()
    signed = sha(packet[7:-66 - len(signer)]) + sha(certificate)
    return subprocess.run(command, input=signed, cwd=folder, capture_output=True).returncode == 0


def signed_messages(directory, flag):
    return json.loads(harborline("flags", "export", flag["id"], "--dir", directory).stdout)["signed_messages"]


def test_a_bundle_has_the_liars_signed_messages_for_reviewers_until_it_is_erased(tmp_path):
    liars = 'liars=[{lie = "moved", count = 24, start_s = 3}]'
    with town(tmp_path, "--set", liars, "--duration", 10) as (cluster, send):
        bind(cluster)
        for role in ("viewer", "reviewer"):
            cluster.run("operators add", role, "--role", role, "--out", tmp_path / role)
        send("udp")
        with open(tmp_path / "kit" / "pseudonyms.csv") as listed:
            owners = {row["pseudonym"]: row["vehicle"] for row in csv.DictReader(listed)}
        flags = json.loads(cluster.run("flags list", "--json").stdout)["flags"]
        # Orange's senders sign nothing.
        flag = min((one for one in flags if one["vehicle"] in owners.values()), key=lambda one: one["t"])

        def all_up_to_the_flag():
            messages = signed_messages(tmp_path / "reviewer", flag)
            return messages and messages[-1]["t"] > flag["t"] and messages

        messages = eventually(all_up_to_the_flag)
        assert messages[0]["t"] < flag["t"] - 2 and len(messages) >= 20
        for message in messages:
            packet, certificate = bytes.fromhex(message["hex"]), bytes.fromhex(message["certificate"])
            assert verifies(packet, certificate, tmp_path)
            assert owners[sha(certificate)[-8:].hex()] == flag["vehicle"]
        assert not verifies(packet[:70] + bytes([packet[70] ^ 1]) + packet[71:], certificate, tmp_path)
        assert signed_messages(tmp_path / "viewer", flag) is None

        cluster.run("backup", "--out", tmp_path / "backup")
        leader = cluster.segment(flag["segment"])["leader"]
        cluster.kill(leader)
        assert signed_messages(cluster.dir, flag)[:len(messages)] == messages

        cluster.run("restore", "--from", tmp_path / "backup", "--force")
        cluster.run("up")
        assert signed_messages(cluster.dir, flag)[:len(messages)] == messages

        assert packet in (tmp_path / "backup").read_bytes()
        shutil.rmtree(cluster.dir / "revoked")
        cluster.run("erase", flag["vehicle"])
        cluster.run("backup", "--out", tmp_path / "later")
        assert certificate not in (tmp_path / "later").read_bytes()
