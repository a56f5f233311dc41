"""Stands at a place for two seconds, reports one cyclist, and prints the scenes that come back."""
import sys
import time

from harborline import Client, Detection, Kind, Report, Status

credentials, lat, lon = sys.argv[1], float(sys.argv[2]), float(sys.argv[3])
cyclist = Detection(east=12, north=3, kind=Kind.CYCLIST, id=1)

with Client(credentials) as client:
    for _ in range(20):
        client.submit(Report(time.time(), lat, lon, heading=90, speed=0, objects=[cyclist]))
        scene = client.read(timeout=0.15)
        if scene is None or scene.stale:
            print("no fresh scene:", client.refusal or "no answer in time")
        else:
            verified = sum(item.status is Status.VERIFIED for item in scene.objects)
            print(f"{scene.segment} frame {scene.frame}: {len(scene.objects)} objects, "
                  f"{verified} verified, {scene.age * 1000:.0f} ms old")
        time.sleep(0.1)
