#!/bin/bash
# Replaces the commands of docs/site.md that need a running systemd or an SSH server.
PATH=/run/bin:$PATH
umask 022

# usage: scp FILE HOST:PATH
scp() {
    cp "$1" "$SITE_DIRECTORY/${2/:/}"
}

# Starts the unit that the last argument names. A unit of Pumice runs its ExecStart line, with the user,
# the capabilities and the environment file that it and its drop-ins name. It gets no sandbox.
systemctl() {
    local unit=${*: -1} settings command capabilities environment_file
    case $unit in
    daemon-reload) return ;;
    bird) command='bird -f' ;;
    *)
        settings=$(
            shopt -s nullglob
            cat "/run/units/${unit/@*/@}.service" "/etc/systemd/system/$unit.service.d"/*.conf
        )
        settings=${settings//%i/${unit#*@}}
        capabilities=$(sed -n 's/^AmbientCapabilities=//p' <<<"$settings" | xargs | tr 'A-Z ' 'a-z,')
        capabilities=${capabilities//cap_/+}
        command="setpriv --reuid $(sed -n 's/^User=//p' <<<"$settings") --regid pumice --clear-groups"
        command+=" --inh-caps $capabilities --ambient-caps $capabilities"
        command+=" $(sed -n 's|^ExecStart=/usr/bin/|/run/bin/|p' <<<"$settings")"
        environment_file=$(sed -n 's/^EnvironmentFile=//p' <<<"$settings")
        if [[ -n $environment_file ]]; then
            PUMICE_ARGUMENTS=$(sed -n 's/^PUMICE_ARGUMENTS=//p' "$environment_file")
            export PUMICE_ARGUMENTS
        fi
        ;;
    esac
    env --chdir / sh -c "exec $command" &>>"$SITE_DIRECTORY/$HOST_NAME/units.log" &
}
