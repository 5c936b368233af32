"""A named credential's command line never fails over from a node whose zone is cut off.

--control uses a role's certificate.
"""

import subprocess
import time

from netcluster import BINARY, Cluster, run, run_main

PUT_COUNT = 5


def main(is_control):
    with Cluster(3) as cluster:
        cluster.call(1, "create_bucket", bucket="photos")
        prefix = f"{BINARY} --endpoint {cluster.get_endpoints()} --credentials {cluster.directory}"
        run(
            f"{prefix}/administrator admin credential issue web --output-dir {cluster.directory} "
            "--role read-write --bucket photos --revocation-timeout-s 3600"
        )
        command = f"{prefix}/{'read-write' if is_control else 'credential-web'} put photos key --size 1 --checksum 00"
        run(command)
        cluster.set_rules([(*ends, "drop") for node in (2, 3) for ends in ((1, node), (node, 1))])
        time.sleep(11)
        statuses = [subprocess.run(command.split(), check=False).returncode for _ in range(PUT_COUNT)]
        return not any(statuses), f"from 11 s after zone a was cut off, puts exited with {statuses}"


run_main(main)
