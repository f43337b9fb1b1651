#!/usr/bin/env python3
"""A node's plugin for tests. It stands in for `bcli`, and holds each HTLC whose payment secret is HOLD."""

import base64
import hashlib
import http.client
import json
import os
import sys
from contextlib import closing
from typing import Any, TypeAlias

Parsed: TypeAlias = Any
HOLD = "ee" * 32
ALREADY_IN_CHAIN = -27
# The hook's calls that have no answer yet, by payment hash.
held: dict[str, Parsed] = {}


def chain(method: str, *params: object) -> Parsed:
    with closing(http.client.HTTPConnection(os.environ["CHAIN"], timeout=60)) as link:
        call = json.dumps({"jsonrpc": "2.0", "id": 0, "method": method, "params": params})
        link.request("POST", "/", call, {"Authorization": "Basic " + base64.b64encode(b"peer:").decode()})
        return json.loads(link.getresponse().read())


def reply(call_id: object, result: object) -> None:
    print(json.dumps({"jsonrpc": "2.0", "id": call_id, "result": result}), end="\n\n", flush=True)


def getchaininfo(**_: object) -> Parsed:
    height = chain("getblockcount")["result"]
    return {"chain": "regtest", "headercount": height, "blockcount": height, "ibd": False}


def estimatefees() -> Parsed:
    per_kvb = round(chain("estimatesmartfee", 2)["result"]["feerate"] * 1e8) + 1000
    rates = [{"blocks": n, "feerate": per_kvb} for n in (2, 6, 12, 100)]
    mempool_per_kvb = round(chain("getmempoolinfo")["result"]["mempoolminfee"] * 1e8)
    floor = {"feerate_floor": mempool_per_kvb} if mempool_per_kvb > 1000 else {"feerate_floor": 1000}
    return {**floor, "feerates": rates}


def getrawblockbyheight(height: int) -> Parsed:
    name = chain("getblockhash", height).get("result")
    return {"blockhash": name, "block": name and chain("getblock", name, 0)["result"]}


def getutxout(txid: str, vout: int) -> Parsed:
    coin = chain("gettxout", txid, vout, False).get("result")
    return {"amount": coin and round(coin["value"] * 1e8), "script": coin and coin["scriptPubKey"]["hex"]}


def sendrawtransaction(tx: str, **_: object) -> Parsed:
    error = chain("sendrawtransaction", tx, 0).get("error") or {"code": ALREADY_IN_CHAIN, "message": ""}
    return {"success": error["code"] == ALREADY_IN_CHAIN, "errmsg": error["message"]}


def listheld() -> Parsed:
    return {"hashes": list(held)}


def settleheld(preimage: str) -> Parsed:
    call_id = held.pop(hashlib.sha256(bytes.fromhex(preimage)).hexdigest())
    reply(call_id, {"result": "resolve", "payment_key": preimage})
    return {}


def main() -> None:
    backend: list[Parsed] = [getchaininfo, estimatefees, getrawblockbyheight, getutxout, sendrawtransaction]
    commands = {command.__name__: command for command in [*backend, listheld, settleheld]}
    for call in map(json.loads, filter(str.strip, sys.stdin)):
        method, params = call["method"], call["params"]
        if method == "getmanifest":
            methods = [{"name": name, "usage": "", "description": name} for name in commands]
            hooks = ["htlc_accepted"] if os.environ["HOLDS"] else []
            reply(call["id"], {"options": [], "nonnumericids": True, "rpcmethods": methods, "hooks": hooks})
        elif method == "htlc_accepted" and params["onion"].get("payment_secret") == HOLD:
            held[params["htlc"]["payment_hash"]] = call["id"]
        elif method in commands:
            reply(call["id"], commands[method](**params))
        else:
            reply(call["id"], {"result": "continue"})


if __name__ == "__main__":
    main()
