# Sourced by the other scripts: enters the checkout and its virtual environment, making it if needed.
cd "$(dirname "${BASH_SOURCE[0]}")/.."
[ -x .venv/bin/pip ] || "${PYTHON:-python3}" -m venv .venv
export PATH="$PWD/.venv/bin:$PATH:$PWD/.tools/bin:/usr/sbin"
unset PYTHONDONTWRITEBYTECODE  # Or each of a cluster's processes compiles the source again.

# Runs pip only if the request, or what the package is made of, has changed since it last did.
install_python() {
    local stamp
    stamp=".venv/installed-$({ echo "$@"; cat pyproject.toml requirements-dev.txt $(find src -name "*.[ch]" | sort) examples/nightly/*.py; } | cksum | tr ' ' -)"
    [ -e "$stamp" ] && return
    echo "Installing into .venv: $*" >&2
    pip install --quiet --disable-pip-version-check --no-compile "$@"
    # On every core, where pip would use one. Some packages ship files that are not meant to compile.
    python -m compileall -qq -j 0 .venv/lib src || true
    touch "$stamp"
}

# install_program COMMAND DEBIAN_PACKAGE CONDA_FORGE_PACKAGE, with "" where there is no such package.
install_program() {
    command -v "$1" >/dev/null && return
    echo "Installing $1" >&2
    local debian="" conda="" as_root=(env DEBIAN_FRONTEND=noninteractive)
    command -v apt-get >/dev/null && debian=$2
    command -v micromamba >/dev/null && conda=$3
    if [ "$(id -u)" != 0 ]; then
        as_root=(sudo "${as_root[@]}")
        [ -z "$conda" ] || debian=""  # It needs no password.
    fi
    if [ -n "$debian" ]; then
        [ -n "${apt_is_updated:-}" ] || "${as_root[@]}" apt-get update -qq
        apt_is_updated=yes
        "${as_root[@]}" apt-get install -qq --yes --no-install-recommends "$debian" >/dev/null
    elif [ -n "$conda" ]; then
        micromamba "$([ -d .tools/conda-meta ] && echo install || echo create)" \
            --yes --quiet --prefix "$PWD/.tools" --override-channels --channel conda-forge "$conda"
    else
        echo "Cannot install $1 here, so the tests that need it will be skipped." >&2
    fi
}

# unpack_programs "DEBIAN_PACKAGES" FILES, for packages that would start a service if they were installed.
unpack_programs() {
    local packages=$1 work
    shift
    echo "Unpacking $packages" >&2
    work=$(mktemp -d)
    mkdir -p "$work/lists/partial"
    # Lists of its own need no root, and are there even where apt has never been updated.
    local apt=(apt-get -qq -o "Dir::State::Lists=$work/lists" -o "Dir::Cache=$work" -o APT::Sandbox::User="$(id -un)")
    (
        bin=$PWD/.venv/bin
        cd "$work" && "${apt[@]}" update && "${apt[@]}" download $packages || exit
        for package in ./*.deb; do dpkg-deb --extract "$package" . || exit; done
        for file; do install "$file" "$bin/$(basename "$file" -wlm)" || exit; done
    ) || echo "Cannot unpack $packages here, so the tests that need them will be skipped." >&2
    rm -rf "$work"
}

# Debian 12 has it only in the server's package.
install_promtool() {
    command -v promtool >/dev/null && return
    if ! command -v apt-get >/dev/null || apt-cache show promtool >/dev/null 2>&1; then
        install_program promtool promtool ""
    else
        unpack_programs prometheus usr/bin/promtool
    fi
}

install_slurm() {
    command -v apt-get >/dev/null || return 0
    # This one has only libraries.
    compgen -G "/usr/lib/*/slurm-wlm/libslurmfull.so" >/dev/null || install_program libslurmfull slurm-wlm-basic-plugins ""
    command -v slurmctld >/dev/null || unpack_programs "munge slurm-client slurmctld slurmd" \
        usr/bin/{sbatch,scontrol,srun} usr/sbin/{munged,slurmd-wlm,slurmstepd-wlm,slurmctld-wlm}
}

# Runs a command in a PID namespace, where that is allowed. A host may have only 32,768 ids, which the tests
# use up in a minute, and a signal for a process that has ended would then hit another. Since Linux 6.14 a
# namespace has four million. They start above the numbers that tests use, and the shell reaps orphans.
with_own_pids() {
    local apart=(unshare --pid --kill-child --mount-proc)
    if "${apart[@]}" true 2>/dev/null; then
        set -- "${apart[@]}" sh -c 'echo 1000000 2>/dev/null >/proc/sys/kernel/ns_last_pid; "$@"; exit' sh "$@"
    fi
    "$@"
}

count_cores() {
    env -u OMP_NUM_THREADS -u OMP_THREAD_LIMIT nproc  # It would give these variables' value.
}

# A test's cluster has several processes, which together keep a little more than one core busy.
test_jobs() {
    echo $(( (3 * $(count_cores) + 1) / 4 ))
}

# copy_checkout FOLDER, with changes that are not yet committed. It shares no caches with this one.
copy_checkout() {
    mkdir "$1"
    git ls-files -z --cached --others --exclude-standard |
        tar --create --null --ignore-failed-read --files-from - | tar --extract --directory "$1"
}

install_for_tests() {
    install_python --constraint requirements-dev.txt --editable '.[dev]' torch==2.13.0 lightning==2.6.6 &
    local python=$!
    install_program etcd etcd-server 'etcd=3.4'
    install_program weed "" seaweedfs
    install_program chromium chromium ""
    install_program ip iproute2 ""
    install_program nft nftables ""
    install_program systemd-analyze systemd ""
    install_program mkfs.ext4 e2fsprogs ""
    install_program kube-apiserver "" 'kubernetes-server=1.34'
    install_program kubectl-convert "" 'kubernetes-client=1.34'  # For a kubectl of the server's version.
    install_promtool
    install_slurm
    wait $python
}
