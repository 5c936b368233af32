//! Ties each name of a grant to the buckets that it stood for when it was granted. See [`BucketBinding`].

use std::sync::Arc;

use zonemeta_protocol::{BucketBinding, BucketId, Grant};

use crate::catalog::Catalog;

/// Beyond this, a grant loses the oldest deleted bucket of a name.
const MAX_BOUND_BUCKET_COUNT: usize = 8;

fn add_bucket_id(binding: &mut BucketBinding, bucket_id: BucketId) {
    if let Err(index) = binding.bucket_ids.binary_search(&bucket_id) {
        binding.bucket_ids.insert(index, bucket_id);
    }
    if binding.bucket_ids.len() > MAX_BOUND_BUCKET_COUNT {
        binding.bucket_ids.remove(0);
    }
    binding.min_next_id = None;
}

impl Catalog {
    /// Returns `grant` with the bindings that follow those of `previous`.
    pub fn bind_grant(&self, grant: &Grant, previous: Option<&Grant>, rebinds_names: bool) -> Grant {
        let bind_name = |name: &String| match previous.and_then(|previous| previous.bindings.get(name)) {
            Some(binding) if !rebinds_names => binding.clone(),
            binding => self.add_present_bucket(
                name,
                binding.map_or_else(Default::default, |binding| (**binding).clone()),
            ),
        };
        Grant {
            bindings: grant.buckets.iter().map(|name| (name.clone(), bind_name(name))).collect(),
            ..grant.clone()
        }
    }

    /// Adds the current bucket of `name`, or else its next one.
    fn add_present_bucket(&self, name: &str, mut binding: BucketBinding) -> Arc<BucketBinding> {
        match self.get_entry(name).current {
            Some(bucket) => add_bucket_id(&mut binding, bucket.layout.bucket_id),
            None => binding.min_next_id = Some(BucketId(self.counters.last_bucket_id.saturating_add(1))),
        }
        Arc::new(binding)
    }

    /// Binds the names whose next bucket has been created, and those of a grant of 0.4.0, which covers the buckets that exist.
    /// Returns `None` if there are none.
    pub fn complete_bindings(&self, grant: &Grant) -> Option<Grant> {
        let complete_binding = |name: &String| match grant.bindings.get(name) {
            Some(binding) if binding.min_next_id.is_none() => None,
            Some(binding) => {
                let (bucket_id, mut binding) =
                    (binding.find_next_id(&self.get_entry(name))?, (**binding).clone());
                add_bucket_id(&mut binding, bucket_id);
                Some(Arc::new(binding))
            }
            None => {
                let mut binding = BucketBinding::default();
                self.get_entry(name)
                    .iter_bucket_ids()
                    .for_each(|bucket_id| add_bucket_id(&mut binding, bucket_id));
                Some(if binding.bucket_ids.is_empty() {
                    self.add_present_bucket(name, binding)
                } else {
                    Arc::new(binding)
                })
            }
        };
        let completed = Vec::from_iter(
            grant.buckets.iter().filter_map(|name| Some((name.clone(), complete_binding(name)?))),
        );
        (!completed.is_empty()).then(|| {
            let mut grant = grant.clone();
            grant.bindings.extend(completed);
            grant
        })
    }
}
