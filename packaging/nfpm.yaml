name: hopscope
arch: ${ARCH}
version: ${VERSION}
section: net
maintainer: The Hopscope authors
description: Names the link or router that is hurting traffic
license: Apache-2.0
contents:
  - {src: "${DIST}/hopscope", expand: true, dst: /usr/bin/hopscope, file_info: {mode: 0755}}
  - {src: "${DIST}/hopscope-agent", expand: true, dst: /usr/bin/hopscope-agent, file_info: {mode: 0755}}
  - {src: packaging/systemd/, dst: /lib/systemd/system/, file_info: {mode: 0644}}
  # A webhook's address may hold a secret. systemd reads these as root, and lends them to the service.
  - {src: packaging/config/, dst: /etc/hopscope/, type: config|noreplace, file_info: {mode: 0600}}
  - {src: packaging/monitoring/, dst: /usr/share/hopscope/, file_info: {mode: 0644}}
  - {src: docs/, dst: /usr/share/doc/hopscope/, file_info: {mode: 0644}}
  - {src: CHANGELOG.md, dst: /usr/share/doc/hopscope/CHANGELOG.md, file_info: {mode: 0644}}
  - {src: LICENSE, dst: /usr/share/doc/hopscope/copyright, file_info: {mode: 0644}}
scripts:
  postinstall: packaging/scripts/reload
  preremove: packaging/scripts/stop
  postremove: packaging/scripts/reload
