//! One connection to a broker.
//!
//! It takes the library's packets and not its client. That one writes each message by itself, and takes a refusal for an
//! acknowledgement.

use super::Broker;
use anyhow::{Context, bail};
use futures::{SinkExt, StreamExt};
use gridsum_client::dial;
use rumqttc::v5::mqttbytes::QoS;
use rumqttc::v5::mqttbytes::v5::{
    Codec, Connect, ConnectReturnCode, Filter, LastWill, Login, Packet, PingReq, PubAckReason, Publish,
    Subscribe,
};
use std::sync::Arc;
use std::time::Duration;
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tokio_util::codec::Framed;
use tokio_util::either::Either;

/// The broker sends the last will after one and a half times this much silence.
const KEEP_ALIVE_S: u16 = 10;
pub const PING_PAUSE: Duration = Duration::from_secs(2);
/// For each answer, and for room to write.
const PATIENCE: Duration = Duration::from_secs(30);
/// No answer to a publisher is longer.
const ANSWER_BYTES_MAX: u32 = 64 << 10;

pub struct Connection {
    stream: Framed<Either<TcpStream, TlsStream<TcpStream>>, Codec>,
    /// The longest packet that the broker takes, if it has said.
    pub packet_bytes_max: Option<u32>,
}

/// The broker has refused one message, and keeps the connection.
#[derive(Debug, thiserror::Error)]
#[error("it refuses a message: {0:?}")]
pub struct Refused(PubAckReason);

impl Refused {
    pub fn is_for_rights(&self) -> bool {
        self.0 == PubAckReason::NotAuthorized
    }
}

impl Connection {
    pub async fn open(broker: &Broker, client_id: &str, will: Option<LastWill>) -> anyhow::Result<Self> {
        let stream = timeout(PATIENCE, reach(broker)).await.context("it takes no connection")??;
        let codec = Codec { max_incoming_size: Some(ANSWER_BYTES_MAX), max_outgoing_size: None };
        let mut connection = Self { stream: Framed::new(stream, codec), packet_bytes_max: None };
        let connect = Connect {
            keep_alive: KEEP_ALIVE_S,
            client_id: client_id.into(),
            clean_start: true,
            properties: None,
        };
        let login = broker.login.as_ref().map(|(user, password)| Login::new(user, password.get()));
        match connection
            .ask(Packet::Connect(connect, will, login))
            .await
            .context("it does not answer in MQTT 5")?
        {
            Packet::ConnAck(ack) if ack.code == ConnectReturnCode::Success => {
                connection.packet_bytes_max = ack.properties.and_then(|it| it.max_packet_size);
                connection.stream.codec_mut().max_outgoing_size = connection.packet_bytes_max;
                Ok(connection)
            }
            Packet::ConnAck(ack) => bail!("it refuses the connection: {:?}", ack.code),
            _ => bail!("it does not acknowledge the connection"),
        }
    }

    /// The message goes out with its neighbours, and at the latest with the next that is delivered.
    pub async fn queue(&mut self, message: Publish) -> anyhow::Result<()> {
        Ok(timeout(PATIENCE, self.stream.feed(Packet::Publish(message)))
            .await
            .context("it reads nothing")??)
    }

    /// Returns once the broker has taken the message, with whether it may have had a subscriber. Only one is under way, so all
    /// have the same id.
    pub async fn deliver(&mut self, message: Publish) -> anyhow::Result<bool> {
        match self.ask(Packet::Publish(Publish { qos: QoS::AtLeastOnce, pkid: 1, ..message })).await? {
            Packet::PubAck(ack) => match ack.reason {
                PubAckReason::Success => Ok(true),
                PubAckReason::NoMatchingSubscribers => Ok(false),
                reason => Err(Refused(reason).into()),
            },
            _ => bail!("it does not acknowledge a message"),
        }
    }

    pub async fn ping(&mut self) -> anyhow::Result<()> {
        self.ask(Packet::PingReq(PingReq)).await.map(drop)
    }

    /// Returns once somebody publishes this. What the broker has retained from before does not count.
    pub async fn hear(&mut self, topic: &str, payload: &[u8]) -> anyhow::Result<()> {
        let subscribe = Subscribe { pkid: 1, ..Subscribe::new(Filter::new(topic, QoS::AtMostOnce), None) };
        let mut packet = self.ask(Packet::Subscribe(subscribe)).await?;
        while !matches!(&packet, Packet::Publish(it) if !it.retain && it.payload == payload) {
            packet = self.receive().await?;
        }
        Ok(())
    }

    async fn ask(&mut self, packet: Packet) -> anyhow::Result<Packet> {
        timeout(PATIENCE, self.stream.send(packet)).await.context("it reads nothing")??;
        self.receive().await
    }

    async fn receive(&mut self) -> anyhow::Result<Packet> {
        match timeout(PATIENCE, self.stream.next())
            .await
            .context("it is silent")?
            .context("it has hung up")??
        {
            Packet::Disconnect(notice) => bail!("it has hung up: {:?}", notice.reason_code),
            answer => Ok(answer),
        }
    }
}

async fn reach(broker: &Broker) -> anyhow::Result<Either<TcpStream, TlsStream<TcpStream>>> {
    let stream = dial::tcp(&format!("{}:{}", broker.host, broker.port)).await?;
    let Some(mut tls) = broker.tls.clone() else { return Ok(Either::Left(stream)) };
    tls.alpn_protocols.clear();
    let name = broker.host.clone().try_into()?;
    Ok(Either::Right(
        TlsConnector::from(Arc::new(tls)).connect(name, stream).await.context("TLS fails; see --mqtt-ca")?,
    ))
}
