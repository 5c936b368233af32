//! The metrics of the memory pool, which a node and a proxy read at each scrape.

use prometheus_client::collector::Collector;
use prometheus_client::encoding::DescriptorEncoder;
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;
use zonemeta_memory::{MemoryAccount, MemoryClass, MemoryPool};

pub(crate) fn register_memory_pool(registry: &mut Registry, memory: &MemoryPool) {
    let mut register_gauge = |name, help, read_bytes| {
        registry.register_collector(Box::new(ClassGauge { memory: memory.clone(), name, help, read_bytes }))
    };
    let used_help = "Memory that a class of the pool has reserved";
    register_gauge("memory_used_bytes", used_help, MemoryAccount::get_used_bytes as fn(&_) -> _);
    let limit_help = "Memory that a class could hold, given the usage of the others";
    register_gauge("memory_limit_bytes", limit_help, MemoryAccount::get_limit_bytes);
}

#[derive(Debug)]
struct ClassGauge {
    memory: MemoryPool,
    name: &'static str,
    help: &'static str,
    read_bytes: fn(&MemoryAccount) -> usize,
}

impl Collector for ClassGauge {
    fn encode(&self, mut encoder: DescriptorEncoder) -> std::fmt::Result {
        let mut encoder = encoder.encode_descriptor(self.name, self.help, None, MetricType::Gauge)?;
        MemoryClass::ALL.iter().try_for_each(|&class| {
            let size_bytes = (self.read_bytes)(self.memory.get_account(class)) as i64;
            encoder.encode_family(&[("class", class.get_label())])?.encode_gauge(&size_bytes)
        })
    }
}
