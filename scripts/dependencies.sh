# shellcheck shell=bash
# Functions that install missing dependencies on Debian and Ubuntu. Source this file from the repository root.

has_command() {
    command -v "$1" >/dev/null
}

has_file() {
    compgen -G "$1" >/dev/null
}

# Installs the Debian packages that the arguments name. Does nothing without arguments.
install_packages() {
    (($# > 0)) || return 0
    local prefix=()
    ((EUID == 0)) || prefix=(sudo)
    if ! has_command apt-get || ! has_command "${prefix[0]:-apt-get}"; then
        echo "error: installing packages requires apt-get, as root or with sudo; install these manually: $*" >&2
        return 1
    fi
    echo "Installing packages: $*" >&2
    "${prefix[@]}" apt-get update -qq
    "${prefix[@]}" env DEBIAN_FRONTEND=noninteractive apt-get install -y -qq --no-install-recommends "$@"
}

# Succeeds if `cargo` exists and is at least version $1.
has_cargo_version() {
    local version
    version=$(cargo --version 2>/dev/null | cut -d ' ' -f 2) || return 1
    [[ -n $version ]] && printf '%s\n' "$1" "$version" | sort --version-sort --check=quiet
}

# Puts a Rust toolchain that satisfies `rust-version` on PATH. An existing default toolchain stays the default.
install_rust() {
    local minimum_version rustup_directory="${CARGO_HOME:-$HOME/.cargo}/bin"
    minimum_version=$(sed -n 's/^rust-version = "\(.*\)"$/\1/p' Cargo.toml)
    has_cargo_version "$minimum_version" && return 0
    export PATH="$rustup_directory:$PATH"
    has_cargo_version "$minimum_version" && return 0
    if ! has_command rustup; then
        has_command curl || install_packages curl
        echo "Installing Rust $minimum_version with rustup in $rustup_directory" >&2
        curl --proto '=https' --tlsv1.2 --silent --show-error --fail https://sh.rustup.rs |
            sh -s -- -y --no-modify-path --profile minimal --default-toolchain "$minimum_version"
    fi
    export RUSTUP_TOOLCHAIN="$minimum_version"
    has_cargo_version "$minimum_version" || rustup toolchain install --profile minimal "$minimum_version"
}

# The allocator and the TLS library need a C compiler.
install_build_dependencies() {
    local packages=()
    has_command cc || packages+=(gcc)
    has_file /usr/include/stdlib.h || packages+=(libc6-dev)
    has_file /etc/ssl/certs/ca-certificates.crt || ! has_command apt-get || packages+=(ca-certificates)
    install_packages "${packages[@]}"
    install_rust
}

# The fault tests create network namespaces, firewall rules and ext4 file systems. Other tests call the
# HTTP API with curl, load the dashboard in Chromium, and copy files through the S3 gateway with rclone.
install_test_dependencies() {
    export PATH="$PATH:/usr/sbin:/sbin"
    local packages=()
    has_command nft || packages+=(nftables)
    has_command ip || packages+=(iproute2)
    has_command mkfs.ext4 || packages+=(e2fsprogs)
    has_command setpriv || packages+=(util-linux)
    has_command curl || packages+=(curl)
    has_command chromium || packages+=(chromium)
    has_command rclone || packages+=(rclone)
    install_packages "${packages[@]}"
}

# Unpacks the first Debian package that has promtool into the directory $1, whose usr/bin must be on PATH.
unpack_promtool() {
    local package
    mkdir -p "$1"
    for package in promtool prometheus; do
        (cd "$1" && apt-get download -qq "$package" && dpkg-deb --extract "$package"_*.deb .) 2>/dev/null || true
        has_command promtool && return 0
    done
    return 1
}

# For the tests of the alert rules. The package is only unpacked, because that of Debian 12 would also start a
# Prometheus server. The package index of a new machine is empty or outdated.
install_promtool() {
    local directory=$PWD/target/promtool prefix=()
    ((EUID == 0)) || prefix=(sudo)
    export PATH="$PATH:$directory/usr/bin"
    has_command promtool || unpack_promtool "$directory" ||
        { "${prefix[@]}" apt-get update -qq && unpack_promtool "$directory"; } || {
        echo "error: cannot download the package promtool or prometheus; put promtool on PATH manually" >&2
        return 1
    }
}

# For the test of a backup on S3: SeaweedFS, from conda-forge. Debian has no small S3 server.
install_s3_server() {
    local directory=$PWD/target/seaweedfs manager
    export PATH="$PATH:$directory/bin"
    for manager in micromamba mamba conda; do
        if ! has_command weed && has_command "$manager"; then
            "$manager" create --yes --quiet --prefix "$directory" --override-channels --channel conda-forge seaweedfs=4.18 >&2
        fi
    done
    has_command weed
}

# For the Go client.
install_go_dependencies() {
    local packages=()
    has_command go || packages+=(golang-go)
    has_command protoc || packages+=(protobuf-compiler)
    has_command protoc-gen-go || packages+=(protoc-gen-go)
    has_command protoc-gen-go-grpc || packages+=(protoc-gen-go-grpc)
    has_file /usr/include/google/protobuf/timestamp.proto || packages+=(libprotobuf-dev)
    # With version 1.3, which apt would choose, gRPC cannot encode optional fields.
    has_file /usr/share/gocode/src/github.com/golang/protobuf/proto/wire.go ||
        packages+=(golang-github-golang-protobuf-1-5-dev)
    has_file /usr/share/gocode/src/google.golang.org/grpc || packages+=(golang-google-grpc-dev)
    has_file /usr/share/gocode/src/google.golang.org/protobuf || packages+=(golang-google-protobuf-dev)
    install_packages "${packages[@]}"
}

# Puts the linters, pytest and the libraries that the Python tests use on PATH, in a virtual environment.
install_python_tools() {
    local environment=$PWD/target/python
    if [[ ! -x $environment/bin/pip ]]; then
        python3 -c 'import ensurepip' 2>/dev/null || install_packages python3 python3-venv
        python3 -m venv "$environment"
    fi
    "$environment/bin/pip" install --quiet --disable-pip-version-check --requirement scripts/requirements.txt
    export PATH="$environment/bin:$PATH"
}
