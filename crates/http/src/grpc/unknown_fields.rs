//! Rejects the fields of a later release. A Protobuf decoder skips them, which would make a conditional write unconditional.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use prost_types::FileDescriptorProto;
use zonemeta_protocol::Error;

use super::load_service_file;
use super::size_limit::iter_fields;

struct MessageSchema {
    name: String,
    /// By field number. `None` unless the field's type is a top-level message of the service's file.
    fields: BTreeMap<u32, Option<MessageSchema>>,
}

impl MessageSchema {
    /// Requires that the message does not contain itself.
    fn from_type_name(file: &FileDescriptorProto, type_name: &str) -> Option<MessageSchema> {
        let name = type_name.strip_prefix(&format!(".{}.", file.package()))?;
        let fields = file.message_type.iter().find(|message| message.name() == name)?.field.iter();
        let fields =
            fields.map(|field| (field.number() as u32, Self::from_type_name(file, field.type_name())));
        Some(MessageSchema { name: name.to_owned(), fields: fields.collect() })
    }

    fn check_fields(&self, message: &[u8]) -> Result<(), Error> {
        iter_fields(message).try_for_each(|(number, content)| match self.fields.get(&number) {
            Some(Some(schema)) => schema.check_fields(content),
            Some(None) => Ok(()),
            None => Err(Error::invalid_argument(format!(
                "{} has the unknown field number {number}; upgrade this node or proxy, or omit the field",
                self.name
            ))),
        })
    }
}

pub(super) fn reject_unknown_fields(method_name: &str, request: &[u8]) -> Result<(), Error> {
    static REQUEST_SCHEMAS: LazyLock<BTreeMap<String, MessageSchema>> = LazyLock::new(|| {
        let file = &load_service_file();
        BTreeMap::from_iter(file.service[0].method.iter().map(|method| {
            let schema = MessageSchema::from_type_name(file, method.input_type());
            (method.name().to_owned(), schema.expect("the service's file defines every request"))
        }))
    });
    REQUEST_SCHEMAS[method_name].check_fields(request)
}

#[cfg(test)]
mod tests {
    use prost::Message;
    use prost::encoding::{bytes, uint64};

    use super::*;
    use crate::grpc::proto::PutObjectRequest;

    #[test]
    fn reject_an_unknown_field_at_every_depth() {
        for name in [None, Some("Location"), Some("PutObjectRequest"), Some("BatchPutRequest")] {
            let add_unknown_field = |message_name, mut message| {
                if name == Some(message_name) {
                    uint64::encode(99, &1, &mut message);
                }
                message
            };
            let metadata = [("name".into(), "value".into())].into();
            let mut put =
                PutObjectRequest { metadata, if_revision: Some(1), ..Default::default() }.encode_to_vec();
            bytes::encode(5, &add_unknown_field("Location", Vec::new()), &mut put);
            let mut batch = add_unknown_field("BatchPutRequest", Vec::new());
            bytes::encode(1, &add_unknown_field("PutObjectRequest", put), &mut batch);
            let error = reject_unknown_fields("BatchPutObjects", &batch).err();
            assert_eq!(error.as_ref().and_then(|error| error.message.split(' ').next()), name);
        }
    }
}
