"""The campaigns. A chain is a list of faults in turn, and a campaign's chains run side by side."""

from dataclasses import dataclass

PROCESSES = "kill kill pause stutter pause_vehicles"
LINES = "cut cut one_way one_way lossy narrow slow"
TOWN = ("traffic.connected=70", "city.region_m=300",
        'liars=[{lie="hidden",count=5,spread_s=60,every_s=30},{lie="phantom",count=5,spread_s=60}]')
MANY_LIARS = 'liars=[{lie="hidden",count=12,spread_s=75},{lie="phantom",count=12,spread_s=75}]'
POSITIONS = "announcers={vehicle_share=0.3,people_share=0.02}"  # The last release takes phones for cars.


@dataclass(frozen=True)
class Plan:
    nodes: int
    duration_s: int
    first: str  # These come once, in this order,
    then: str  # and then these are drawn until the time is up.
    beside: str = ""  # These are drawn all along, in a second chain.
    scenario: str = "town.toml"
    settings: tuple[str, ...] = (*TOWN, POSITIONS)
    from_release: bool = False
    by_gateway: bool = False
    has_slow_senders: bool = False
    ahead_s: int = 0  # The fleet has this long to make as many seconds of reports before it starts.
    shards: int = 1  # The city's fleet is so many processes.


PLANS = {
    "calm": Plan(5, 60, "", "calm"),
    "lines": Plan(6, 110, f"{LINES} {PROCESSES} zone", f"{LINES} {PROCESSES} zone"),
    "overlap": Plan(5, 110, "", PROCESSES, beside=LINES, scenario="mixed-makes.toml"),
    "sparse": Plan(5, 110, "", f"{PROCESSES} {LINES} hand_over", has_slow_senders=True),
    "takeovers": Plan(5, 100, "", "kill hand_over hand_over pause", settings=(*TOWN, MANY_LIARS)),
    "disks": Plan(6, 130, "copy_disks calm calm bad_disk erase blackout old_majority majority old_disks "
                  "replace", "bad_disk blackout old_majority majority old_disks copy_disks kill cut"),
    "vouch": Plan(9, 130, "copy_disks calm calm vouch erase old_majority vouch", "vouch blackout kill cut"),
    "restore": Plan(5, 120, "calm calm back_up calm kill erase calm restore calm calm back_up cut restore",
                    "restore calm kill blackout back_up"),
    "upgrade": Plan(6, 150, "copy_disks calm kill roll_on cut bad_disk roll_back pause roll_on upgrade "
                    "old_majority", "majority blackout kill cut", settings=TOWN, from_release=True),
    "gateway": Plan(6, 110, "copy_disks back_up withdraw kill bad_disk withdraw old_majority withdraw "
                    "restore", "withdraw blackout kill cut pause", by_gateway=True),
    "crowd": Plan(6, 80, "calm kill pause roll_on cut zone", "kill pause one_way",
                  scenario="intersection.toml", settings=(), shards=2),
    "pilot": Plan(24, 65, "calm zone majority kill pause cut", "kill pause one_way",
                  scenario="harborline.toml", settings=(), shards=10, ahead_s=65),
}
