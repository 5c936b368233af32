//! A sequential model of one bucket, from which tests generate valid histories.

use std::collections::BTreeMap;

use zonemeta_protocol::*;

use crate::history::*;

#[derive(Default)]
pub struct ReferenceStore {
    pub has_bucket: bool,
    /// The write ID and the version of each object.
    pub objects: BTreeMap<String, (u64, u64)>,
    pub last_version: u64,
    pub pending_fences: Vec<Uuid>,
    outcomes: BTreeMap<Uuid, Result<u64, ErrorCode>>,
}

impl ReferenceStore {
    pub fn execute_operation(&mut self, operation: &Operation) -> CallResult {
        match operation {
            Operation::PutObject(put) => {
                self.write_object(&put.request_id, put.condition, Some(put.content.size))
            }
            Operation::DeleteObject(delete) => self.write_object(&delete.request_id, delete.condition, None),
            Operation::GetOutcome { request_id } => self.get_outcome(request_id.uuid),
            Operation::CreateBucket { .. } if self.has_bucket => return_error(ErrorCode::BucketExists),
            Operation::CreateBucket { .. } => {
                self.has_bucket = true;
                for uuid in self.pending_fences.drain(..) {
                    self.outcomes.entry(uuid).or_insert(Err(ErrorCode::RequestAborted));
                }
                Ok(Output::Done)
            }
            _ if !self.has_bucket => return_error(ErrorCode::NoSuchBucket),
            Operation::DeleteBucket { .. } if !self.objects.is_empty() => {
                return_error(ErrorCode::BucketNotEmpty)
            }
            Operation::DeleteBucket { .. } => {
                self.has_bucket = false;
                Ok(Output::Done)
            }
            Operation::GetObject { key, .. } => match self.objects.get(key) {
                Some(&(id, version)) => return_record(id, version),
                None => return_error(ErrorCode::NoSuchKey),
            },
            Operation::ListObjects(list) => Ok(Output::Page(self.list_objects(list))),
            _ => unreachable!("the generator does not produce {operation:?}"),
        }
    }

    fn write_object(
        &mut self,
        request_id: &Option<RequestId>,
        condition: Condition,
        id: Option<u64>,
    ) -> CallResult {
        let RequestId { uuid, key, .. } = request_id.clone().unwrap();
        if let Some(outcome) = self.outcomes.get(&uuid) {
            return outcome.map_or_else(return_error, return_version);
        }
        if !self.has_bucket {
            return return_error(ErrorCode::NoSuchBucket);
        }
        if !evaluate_condition(condition, self.objects.get(&key).map(|&(_, version)| version)) {
            self.outcomes.insert(uuid, Err(ErrorCode::PreconditionFailed));
            return return_error(ErrorCode::PreconditionFailed);
        }
        self.last_version += 1;
        match id {
            Some(id) => self.objects.insert(key, (id, self.last_version)),
            None => self.objects.remove(&key),
        };
        self.outcomes.insert(uuid, Ok(self.last_version));
        return_version(self.last_version)
    }

    fn get_outcome(&mut self, uuid: Uuid) -> CallResult {
        match self.outcomes.get(&uuid) {
            Some(&Ok(version)) => return_committed(version),
            _ if !self.has_bucket => {
                self.pending_fences.push(uuid);
                return_error(ErrorCode::NoSuchBucket)
            }
            _ => {
                self.outcomes.entry(uuid).or_insert(Err(ErrorCode::RequestAborted));
                Ok(Output::Outcome(Outcome::NotCommitted))
            }
        }
    }

    /// A token is the first entry of the next page, so it skips a range that this page scanned.
    fn list_objects(&self, list: &ListObjects) -> Page {
        let mut entries = BTreeMap::new();
        for (key, &(id, version)) in self.objects.iter().filter(|(key, _)| key.starts_with(&list.prefix)) {
            match key[list.prefix.len()..].split_once(&list.delimiter).filter(|_| !list.delimiter.is_empty())
            {
                Some((name, _)) => entries.insert(format!("{}{name}{}", list.prefix, list.delimiter), None),
                None => entries.insert(key.clone(), Some(build_object_summary(key, id, version))),
            };
        }
        let mut entries = entries.into_iter().filter(|(entry, _)| match &list.continuation_token {
            Some(token) => entry >= token,
            None => *entry > list.start_after,
        });
        let mut page = Page::default();
        for (entry, object) in entries.by_ref().take(list.max_keys.unwrap() as usize) {
            match object {
                Some(object) => page.objects.push(object),
                None => page.common_prefixes.push(entry),
            }
        }
        page.next_continuation_token =
            entries.next().map(|(entry, _)| entry).filter(|_| list.max_keys != Some(0));
        page
    }
}

pub fn evaluate_condition(condition: Condition, present_version: Option<u64>) -> bool {
    match condition {
        Condition::None => true,
        Condition::IfRevision { .. }
        | Condition::IfLatestVersion(_)
        | Condition::IfUnchanged { .. }
        | Condition::IfNotDeleted => {
            unreachable!("the test does not generate it")
        }
        Condition::IfAbsent => present_version.is_none(),
        Condition::IfVersion(version) => present_version == Some(version),
    }
}
