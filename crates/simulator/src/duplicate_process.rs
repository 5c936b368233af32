//! A fault that pauses a node's host, runs the node on a copy of its disk elsewhere, and then resumes the original process.
//!
//! The copy reaches only a *partner* zone, and the original only the third, as with stale DNS caches. The two take turns on
//! one machine, which no peer can tell from two hosts and a delay.

use zonemeta_protocol::Feature;
use zonemeta_storage::memory::MemoryFileSystem;

use crate::disk::VirtualDisk;
use crate::faults::FaultEvent;
use crate::machine::{Member, Process};
use crate::partitions::{ALL_CHANNELS, list_two_way_links};
use crate::process::StopKind;
use crate::scenario::{ZONE_COUNT, get_zone};
use crate::threads::ThreadEvent;
use crate::time::{Clock, MILLISECOND, Nanos, SECOND};
use crate::world::{CheckResult, World};

/// The paused host.
pub struct OriginalProcess {
    node: usize,
    process_number: u32,
    member: Box<Member>,
    /// `None` once it is back in the machine, whose next start resumes the process.
    disk: Option<VirtualDisk>,
    runtime_fs: MemoryFileSystem,
    clock: Clock,
    events: Vec<ThreadEvent>,
}

#[derive(Default)]
pub struct DuplicateProcess {
    is_scheduled: bool,
    original: Option<OriginalProcess>,
    /// The node of the latest original that has resumed, and its process numbers before and after the pause.
    resumed: Option<(usize, u32, u32)>,
}

impl World {
    pub fn start_duplicate_process(&mut self, node: usize) -> bool {
        let (time, third_zone) =
            (self.get_time(), (get_zone(node) + 1 + self.random.draw_index(2)) % ZONE_COUNT);
        // The long delay lets either the node or the third zone suspend their links.
        let mut delays = [
            self.random.draw_uniform(1_200 * MILLISECOND..=4 * SECOND),
            self.random.draw_log_uniform(MILLISECOND..=SECOND),
        ];
        self.random.shuffle_items(&mut delays);
        let (pause_time, downtime) = (time + delays[0], delays[1]);
        let return_time =
            pause_time + downtime + self.random.draw_uniform(700 * MILLISECOND..=2_500 * MILLISECOND);
        let duplicate = &mut self.damage.duplicate;
        if duplicate.is_scheduled
            || duplicate.original.is_some()
            || return_time + 2 * SECOND > self.faults_end_time
        {
            return false;
        }
        duplicate.is_scheduled = true;
        let end_time = return_time + self.random.draw_uniform(2 * SECOND..=5 * SECOND);
        let (third_nodes, others): (Vec<_>, Vec<_>) = (0..self.machines.len())
            .filter(|&other| other != node)
            .partition(|&other| get_zone(other) == third_zone);
        self.cut_links(list_two_way_links(&ALL_CHANNELS, &[node], &third_nodes), time, return_time);
        self.cut_links(list_two_way_links(&ALL_CHANNELS, &[node], &others), return_time, end_time);
        // The third zone must reach arbiters, and miss what the copy commits.
        let partners = others.into_iter().filter(|&other| get_zone(other) != get_zone(node));
        let cut_partners = Vec::from_iter(partners.filter(|_| self.random.draw_bool(0.5)));
        let links = list_two_way_links(&ALL_CHANNELS, &cut_partners, &third_nodes);
        self.cut_links(links, pause_time + downtime, end_time);
        self.waits.record_fault(end_time.min(self.faults_end_time));
        self.schedule_fault_event(pause_time, FaultEvent::PauseOriginal { node, downtime });
        self.schedule_fault_event(return_time, FaultEvent::ReturnToOriginal);
        true
    }

    /// Earlier cluster versions lack the messages of the fence, and assume that a node runs as one process.
    fn is_fencing_enabled(&self) -> bool {
        self.machines.iter().all(|machine| match &machine.process {
            Process::Member(member) => {
                Feature::IncarnationReports.is_enabled(member.map.get_cluster_version())
            }
            _ => true,
        })
    }

    /// The copy starts after `downtime`.
    pub fn pause_original(&mut self, node: usize, downtime: Nanos) {
        let machine = &self.machines[node];
        // The events that end these faults would reach the copy.
        let has_fault = machine.is_io_error_expected(self.get_time())
            || self.get_time() <= machine.conditions.draining_until;
        if has_fault || !self.may_damage_disk(node) || !self.is_fencing_enabled() {
            return;
        }
        self.record_stopped_logs(node);
        let (copy, runtime_fs) =
            (self.copy_disk(node), self.replace_host_memory(node, MemoryFileSystem::new(0)));
        let machine = &mut self.machines[node];
        let Process::Member(member) = std::mem::replace(&mut machine.process, Process::Stopped) else {
            unreachable!("only the disk of a member may be damaged")
        };
        let failures = self.clients.remove_paused_client(member.client).into_iter();
        let disk = std::mem::replace(&mut machine.disk, copy);
        disk.update_engine_faults(|faults| *faults = self.scenario.engine_faults);
        let (process_number, clock, mut events) =
            (machine.process_number, machine.clock, std::mem::take(&mut machine.blocked_events));
        events.extend(
            failures.map(|(worker, input)| ThreadEvent::DeliverInput { worker, input: Box::new(input) }),
        );
        self.damage.duplicate.original = Some(OriginalProcess {
            node,
            process_number,
            member,
            disk: Some(disk),
            runtime_fs,
            clock,
            events,
        });
        self.stop_process(node, StopKind::PowerLoss, downtime);
    }

    /// Stops the copy. Its successor is the original, whose disk counts as damaged.
    pub fn return_to_original(&mut self) {
        self.damage.duplicate.is_scheduled = false;
        let Some(mut original) = self.damage.duplicate.original.take() else { return };
        let (node, disk_id) = (original.node, original.member.disk.get_disk_id());
        if self.may_damage_disk(node) && self.get_member(node).disk.get_disk_id() == disk_id {
            self.replace_disk(node, |_, _| original.disk.take().expect("the original returns once"));
            self.damage.duplicate.original = Some(original);
        }
    }

    /// Returns whether the original has resumed, instead of a new process.
    pub fn resume_original(&mut self, node: usize) -> bool {
        let is_due = |original: &mut OriginalProcess| original.node == node && original.disk.is_none();
        let Some(mut original) = self.damage.duplicate.original.take_if(is_due) else { return false };
        tracing::info!("FAULT the original process resumes");
        self.faults.add_count("return_of_original_process", 1);
        original.member.client = self.add_client(node);
        self.replace_host_memory(node, original.runtime_fs);
        let machine = &mut self.machines[node];
        original.clock.wall_offset_ms = machine.clock.wall_offset_ms;
        (machine.process, machine.clock) = (Process::Member(original.member), original.clock);
        self.damage.duplicate.resumed = Some((node, original.process_number, machine.process_number));
        original
            .events
            .into_iter()
            .for_each(|event| self.schedule_thread_event(node, self.get_time(), event));
        true
    }

    /// Call with an event whose `process_number` is not the machine's. Only those of an original are kept.
    pub fn handle_earlier_process_event(
        &mut self,
        node: usize,
        process_number: u32,
        event: ThreadEvent,
    ) -> CheckResult {
        let DuplicateProcess { original, resumed, .. } = &mut self.damage.duplicate;
        if *resumed == Some((node, process_number, self.machines[node].process_number)) {
            return self.handle_thread_event(node, event);
        }
        if let Some(original) =
            original.as_mut().filter(|paused| (paused.node, paused.process_number) == (node, process_number))
        {
            original.events.push(event);
        }
        Ok(())
    }
}
