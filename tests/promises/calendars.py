"""The story of the cases `calendar-*`: a week gets a calendar, machines are restored, and a rival is proposed."""

STANDING = """time_zone = "UTC"
first_day = 2027-03-{:02}
last_day = 2027-03-{:02}
first_interval = {}
interval_hours = 3

[[band]]
name = "{}"
"""
FIRST, WEEK = 2, 56
# The cases' faults must fit these times. Beside a silent operator, a proposal takes 30 s.
PROPOSAL_AT, RIVAL_AT, NEXT_WEEK_AT = 15, 58, 115


def propose_a_rival(deployment):
    stage, folder, watch = deployment.stage, deployment.folder, deployment.watch
    key = deployment.gridsum("key", "office", "office.key")

    def propose(band, week, wait_s):
        """Every operator approves the file. It has a folder of its own, since an unfinished proposal is kept there."""
        path = folder / band / "standing.toml"
        path.parent.mkdir()
        path.write_text(key + STANDING.format(1 + 7 * week, 7 + 7 * week, FIRST + WEEK * week, band))
        for operator in range(1, 8):
            deployment.gridsum("calendar", "approve", path, "--dir", f"machines/{operator}")
        options = ["--utility-key", "utility.key", "--committee", deployment.committee]
        deployment.gridsum("calendar", "propose", path, "--ahead", 21, "--wait", wait_s, *options)

    def read(host):
        while not stage.over.wait(1):
            for week in range(2):
                watch.get(host, f"/v1/calendars?from={FIRST + WEEK * week}")

    for host in stage.machines:
        stage.spawn(read, host)
    stage.sleep_until(PROPOSAL_AT)
    with deployment.chore("publishing a calendar"):
        propose("first", 0, 10)
    stage.sleep_until(RIVAL_AT)
    try:
        propose("rival", 0, 20)
    except RuntimeError as error:
        stage.diary.note("rival-refused", why=str(error)[-1200:])
    stage.sleep_until(NEXT_WEEK_AT)
    with deployment.chore("publishing the next calendar after the restores"):
        propose("next", 1, 60)
    stage.sleep_until(stage.now() + 25)
    for host in stage.machines:
        with deployment.chore(f"host {host} serving both weeks' calendars"):
            assert all(watch.get(host, f"/v1/calendars?from={FIRST + WEEK * week}") for week in range(2)), "it does not"
