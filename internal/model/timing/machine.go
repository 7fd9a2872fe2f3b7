package timing

import (
	"errors"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
)

// sectorBytes is the kernel's unit for every disk.
const sectorBytes = 512

// Machine is what a machine has used since it started.
type Machine struct {
	// These are seconds, over all cores. Stolen is what a virtual machine's host gave to others.
	User   float64 `json:"user"`
	Kernel float64 `json:"kernel"`
	IOWait float64 `json:"io_wait"`
	Idle   float64 `json:"idle"`
	Stolen float64 `json:"stolen"`
	// Links and Disks go by name, since one may carry another's bytes, and a sum would count those twice.
	Links map[string]Link `json:"links,omitempty"`
	Disks map[string]Disk `json:"disks,omitempty"`
}

// Link is a network interface's bytes.
type Link struct {
	In  uint64 `json:"in"`
	Out uint64 `json:"out"`
}

// Disk is a block device's use.
type Disk struct {
	WrittenBytes uint64  `json:"written_bytes"`
	BusySeconds  float64 `json:"busy_seconds"`
}

// ReadMachine needs Linux. With an error, it still returns what it could read.
func ReadMachine() (Machine, error) {
	m := Machine{Links: map[string]Link{}, Disks: map[string]Disk{}}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return m, err
	}
	stat, statErr := proc.Stat()
	cpu := stat.CPUTotal
	m.User, m.Kernel = cpu.User+cpu.Nice, cpu.System+cpu.IRQ+cpu.SoftIRQ
	m.IOWait, m.Idle = cpu.Iowait, cpu.Idle
	m.Stolen = cpu.Steal

	links, linksErr := proc.NetDev()
	for name, l := range links {
		if l.TxBytes > 0 {
			m.Links[name] = Link{In: l.RxBytes, Out: l.TxBytes}
		}
	}
	disksErr := m.readDisks()
	return m, errors.Join(statErr, linksErr, disksErr)
}

func (m *Machine) readDisks() error {
	devices, err := blockdevice.NewDefaultFS()
	if err != nil {
		return err
	}
	disks, err := devices.ProcDiskstats()
	for _, d := range disks {
		if d.WriteSectors > 0 {
			m.Disks[d.DeviceName] = Disk{WrittenBytes: d.WriteSectors * sectorBytes, BusySeconds: float64(d.IOsTotalTicks) / 1e3}
		}
	}
	return err
}
